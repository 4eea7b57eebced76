"""What runs on roofs and in the machine room: relays, controllers and head-ends."""
