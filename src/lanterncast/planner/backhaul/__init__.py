"""Planning with backhaul: it is shown to the searches as senders that interfere with nobody."""
