"""Proofs that no plan can do better."""
