"""What a machine gives the nodes that it runs: their roles, folders and restarts."""
