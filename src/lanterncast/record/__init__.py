"""The record of a run: its tables and logs, and how they are written."""
