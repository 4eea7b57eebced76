"""Running a cluster: its layout, its launch, and the course of a run."""
