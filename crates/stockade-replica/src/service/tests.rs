//! Tests of the artifact pool and the certifier.
