"""How a relay serves the people who watch at its access points."""
