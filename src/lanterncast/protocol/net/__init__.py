"""Connections between processes, and their credentials."""
