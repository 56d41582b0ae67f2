"""A replicated ledger with signed transfers."""
