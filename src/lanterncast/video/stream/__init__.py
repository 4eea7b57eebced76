"""The stream that relays carry: pictures, their packets, and containers for viewers."""
