"""The pace of pictures, apart from `picture` so that a transcoder need not load the mesh's libraries."""

PICTURES_PER_S = 30
