"""Importers, exporters and generators of meshes and scenarios."""
