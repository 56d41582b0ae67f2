//! The binary form of [`Change`].
//!
//! Invariant: each change has one encoding, and a change that format version 1 can express has that version's.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize, to_writer};

use crate::{Change, Parameters};

const SET_PARAMETERS_TAG: u8 = 6;
const SET_EXTENDED_PARAMETERS_TAG: u8 = 9;

impl BorshSerialize for Change {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Add { replica, public_key, peer_address, api_address } => {
                to_writer(writer, &(0u8, replica, public_key, peer_address, api_address))
            }
            Self::Remove { replica } => to_writer(writer, &(1u8, replica)),
            Self::Replace { replica, public_key, peer_address, api_address } => {
                to_writer(writer, &(2u8, replica, public_key, peer_address, api_address))
            }
            Self::Reinstate { replica } => to_writer(writer, &(3u8, replica)),
            Self::Rekey { replica, public_key } => to_writer(writer, &(4u8, replica, public_key)),
            Self::SetAddresses { replica, peer_address, api_address } => {
                to_writer(writer, &(5u8, replica, peer_address, api_address))
            }
            Self::SetParameters { parameters } if parameters.is_extended() => to_writer(
                writer,
                &(
                    SET_EXTENDED_PARAMETERS_TAG,
                    parameters.get_base_values(),
                    parameters.get_extended_values(),
                ),
            ),
            Self::SetParameters { parameters } => {
                to_writer(writer, &(SET_PARAMETERS_TAG, parameters.get_base_values()))
            }
            Self::SetLeaderOrder { leader_order } => to_writer(writer, &(7u8, leader_order)),
            Self::AddLearner { replica, public_key, peer_address, api_address } => {
                to_writer(writer, &(8u8, replica, public_key, peer_address, api_address))
            }
        }
    }
}

impl BorshDeserialize for Change {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let create_error = |message: String| io::Error::new(io::ErrorKind::InvalidData, message);
        Ok(match read_field::<u8>(reader)? {
            tag @ (0 | 2 | 8) => {
                let (replica, public_key, peer_address, api_address) = read_field(reader)?;
                match tag {
                    0 => Self::Add { replica, public_key, peer_address, api_address },
                    2 => Self::Replace { replica, public_key, peer_address, api_address },
                    _ => Self::AddLearner { replica, public_key, peer_address, api_address },
                }
            }
            1 => Self::Remove { replica: read_field(reader)? },
            3 => Self::Reinstate { replica: read_field(reader)? },
            4 => Self::Rekey { replica: read_field(reader)?, public_key: read_field(reader)? },
            5 => {
                let (replica, peer_address, api_address) = read_field(reader)?;
                Self::SetAddresses { replica, peer_address, api_address }
            }
            tag @ (SET_PARAMETERS_TAG | SET_EXTENDED_PARAMETERS_TAG) => {
                let is_extended = tag == SET_EXTENDED_PARAMETERS_TAG;
                let parameters = Parameters::read_values(read_field(reader)?, is_extended, reader)?;
                if parameters.is_extended() != is_extended {
                    return Err(create_error(format!(
                        "change of kind {tag} has only default extended values"
                    )));
                }
                Self::SetParameters { parameters }
            }
            7 => Self::SetLeaderOrder { leader_order: read_field(reader)? },
            tag => return Err(create_error(format!("change kind {tag} is unknown"))),
        })
    }
}

fn read_field<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn parameters_have_one_encoding_each() {
        let extended = Parameters { service_version: 2, ..Parameters::default() };
        for (parameters, expected) in [(Parameters::default(), (6, 41)), (extended, (9, 57))] {
            let change = Change::SetParameters { parameters };
            let encoding = encode(&change);
            assert_eq!((encoding[0], encoding.len()), expected);
            assert_eq!(borsh::from_slice::<Change>(&encoding).unwrap(), change);
        }
        let defaults = Parameters::default();
        let encoding = encode(&(9u8, defaults.get_base_values(), defaults.get_extended_values()));
        assert!(borsh::from_slice::<Change>(&encoding).is_err());
    }
}
