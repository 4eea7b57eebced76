"""The operator's page, the viewer's page and static reports."""
