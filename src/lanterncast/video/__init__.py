"""The video: where pictures come from, how they are encoded into layers, and the stream that relays carry."""
