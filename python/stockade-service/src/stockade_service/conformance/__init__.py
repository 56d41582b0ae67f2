"""Checks a gRPC service, in any language, against the contract of `service.proto`."""
