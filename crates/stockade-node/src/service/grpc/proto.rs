//! The code that is generated from `service.proto`.

tonic::include_proto!("stockade.v1");
