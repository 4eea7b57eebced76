"""Where the pictures and sound come from: files, feeds and the built-in picture."""
