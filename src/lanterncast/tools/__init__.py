"""The operator's tools: the pages, the audit, maps and advice."""
