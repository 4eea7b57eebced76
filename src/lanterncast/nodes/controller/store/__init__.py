"""The replicated store: an etcd member for each controller, and all that it takes to keep them together."""
