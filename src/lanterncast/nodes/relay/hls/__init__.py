"""HLS in H.264 and AAC, made beside a viewer server from what each relay received."""
