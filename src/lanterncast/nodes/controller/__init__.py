"""A controller: its logic, its process and its member of the store."""
