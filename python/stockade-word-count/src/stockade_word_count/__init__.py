"""A replicated word count that attaches to a Stockade replica over gRPC."""
