"""Taking video from a sender on another machine, who must know the key."""
