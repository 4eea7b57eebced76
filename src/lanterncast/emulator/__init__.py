"""What stands in for a city: the emulated air, faults, the simulator, and clusters of real processes."""
