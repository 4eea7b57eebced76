"""All that stands in for a city: the air, the launcher, faults and simulation."""
