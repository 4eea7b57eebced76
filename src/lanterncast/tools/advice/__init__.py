"""What to buy or mend: changes to a mesh, sifted on its graph and then weighed by real plans."""
