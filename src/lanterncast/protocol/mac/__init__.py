"""What a radio's firmware does: it keeps slot times, filters and forwards."""
