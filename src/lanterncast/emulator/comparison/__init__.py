"""`lanterncast compare`: many simulated runs, and what can be said of their differences."""
