"""A relay: its logic, its process and its viewers' server."""
