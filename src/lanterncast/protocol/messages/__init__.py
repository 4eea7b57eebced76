"""The messages that cross the air and the cables, and the rules that go with them."""
