"""Pictures and sound into layers that fit their slots."""
