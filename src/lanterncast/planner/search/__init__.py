"""The search for a whole new plan."""
