"""The head-end: its logic and its process."""
