"""Operating-system plumbing: caches, disks, signals and the compiler."""
