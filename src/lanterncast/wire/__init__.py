"""What crosses the air and the cables."""
