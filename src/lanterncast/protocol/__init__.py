"""What nodes say to each other: packets on the air, messages, and the connections between processes."""
