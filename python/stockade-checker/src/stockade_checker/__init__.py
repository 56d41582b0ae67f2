"""Checks testbed records against the five promises.

Invariant: this package is derived from the documents under docs/ alone and imports nothing from the system or its
clients, so an error in their code cannot cancel out in the check.
"""
