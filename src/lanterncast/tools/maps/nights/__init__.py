"""Whole nights, each a city and its scenario, drawn from one seed."""
