//! The encoding of a [`Status`], which shares its packets with a slice and is sent to every peer twice per block.
//!
//! ```text
//! flags u16 | vote count u8 | position | stamp_ms u32 | forwarded_count u16 | optional fields | votes
//! vote: (height - position.height as zigzag) << 2 | has_summary << 1 | is_commit | digest | summary | signature
//! ```
//!
//! Invariant: every status has one encoding, and one with a single prepare vote has at most
//! [`stockade_gossip::SHARED_STATUS_BYTES`]. Integers without a stated type are varints.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use stockade_consensus::{PeerState, Phase, ServiceCapacity, ServiceStatement, Vote};
use stockade_types::{RecoveryId, read_varint, write_varint};

use crate::wire::Status;

fn write_flags<const N: usize>(flags: [bool; N], writer: &mut impl Write) -> io::Result<()> {
    const { assert!(N <= u16::BITS as usize) };
    flags.iter().rev().fold(0u16, |bits, &flag| bits << 1 | u16::from(flag)).serialize(writer)
}

fn read_flags<const N: usize>(reader: &mut impl Read) -> io::Result<[bool; N]> {
    let bits = u32::from(u16::deserialize_reader(reader)?);
    if bits >> N != 0 {
        return Err(io::Error::new(io::ErrorKind::InvalidData, format!("flags {bits:#x} exceed {N} bits")));
    }
    Ok(std::array::from_fn(|index| bits >> index & 1 == 1))
}

fn write_vote(vote: &Vote, base_height: u64, writer: &mut impl Write) -> io::Result<()> {
    let offset = vote.height.wrapping_sub(base_height).cast_signed();
    let zigzag = (offset << 1 ^ offset >> 63).cast_unsigned();
    let flags = u128::from(vote.summary.is_some()) << 1 | u128::from(vote.phase == Phase::Commit);
    write_varint(&(u128::from(zigzag) << 2 | flags), writer)?;
    vote.digest.serialize(writer)?;
    vote.summary.iter().try_for_each(|summary| summary.serialize(writer))?;
    vote.signature.serialize(writer)
}

fn read_vote(base_height: u64, reader: &mut impl Read) -> io::Result<Vote> {
    let header: u128 = read_varint(reader)?;
    let zigzag = u64::try_from(header >> 2).map_err(io::Error::other)?;
    Ok(Vote {
        phase: if header & 1 == 1 { Phase::Commit } else { Phase::Prepare },
        height: base_height.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg()),
        digest: BorshDeserialize::deserialize_reader(reader)?,
        summary: read_optional(header & 2 == 2, reader)?,
        signature: BorshDeserialize::deserialize_reader(reader)?,
    })
}

fn write_service_statement(statement: &ServiceStatement, writer: &mut impl Write) -> io::Result<()> {
    let ServiceStatement { own, is_provisional, derived, group, excused_members } = statement;
    write_varint(&(u64::from(own.message_time_ns) << 1 | u64::from(*is_provisional)), writer)?;
    own.max_wait_ds.serialize(writer)?;
    [derived, group].map(|capacity| (capacity.message_time_ns, capacity.max_wait_ds)).serialize(writer)?;
    write_varint(excused_members, writer)
}

fn read_service_statement(reader: &mut impl Read) -> io::Result<ServiceStatement> {
    let to_capacity = |(message_time_ns, max_wait_ds)| ServiceCapacity { message_time_ns, max_wait_ds };
    let own_bits: u64 = read_varint(reader)?;
    let own_time_ns =
        (own_bits >> 1).try_into().map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
    let own = to_capacity((own_time_ns, u8::deserialize_reader(reader)?));
    let [derived, group] = <[(u32, u8); 2]>::deserialize_reader(reader)?.map(to_capacity);
    let is_provisional = own_bits & 1 == 1;
    Ok(ServiceStatement { own, is_provisional, derived, group, excused_members: read_varint(reader)? })
}

fn read_optional<T: BorshDeserialize>(is_present: bool, reader: &mut impl Read) -> io::Result<Option<T>> {
    is_present.then(|| T::deserialize_reader(reader)).transpose()
}

impl BorshSerialize for Status {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { position, stamp_ms, echo_ms, forwarded_count, acknowledged, votes, batch, services } =
            self;
        write_flags(
            [
                position.is_voter,
                position.is_draining,
                position.has_anchor,
                position.has_retained_history,
                position.is_starved,
                position.is_late,
                position.is_suspicion_early,
                position.has_service_outage,
                position.last_recovery.is_some(),
                echo_ms.is_some(),
                acknowledged.is_some(),
                batch.is_some(),
                position.is_abstaining,
                services.is_some(),
                position.is_host_full,
                position.uses_collector,
            ],
            writer,
        )?;
        let votes = &votes[..votes.len().min(u8::MAX.into())];
        (votes.len() as u8).serialize(writer)?;
        let PeerState { epoch, view, height, clock_ms, next_view, suspected_until, .. } = *position;
        let round_trips_ms =
            [position.quorum_round_trip_ms, position.voter_round_trip_ms, position.mean_round_trip_ms]
                .map(u64::from);
        ([epoch, view, height, clock_ms, next_view, suspected_until].iter().chain(&round_trips_ms))
            .try_for_each(|value| write_varint(value, writer))?;
        (position.processing_delay_ms, position.requested_pace_ms).serialize(writer)?;
        if position.is_host_full {
            position.exemption_slot.map_or(0, |slot| slot.saturating_add(1)).serialize(writer)?;
        }
        write_varint(&position.missing_voters, writer)?;
        (position.last_recovery.iter().flat_map(|recovery| [recovery.timestamp_ms, recovery.epoch]))
            .try_for_each(|value| write_varint(&value, writer))?;
        (stamp_ms, forwarded_count).serialize(writer)?;
        echo_ms.iter().try_for_each(|echo_ms| echo_ms.serialize(writer))?;
        acknowledged.iter().flatten().try_for_each(|sequence| write_varint(sequence, writer))?;
        batch.iter().try_for_each(|batch| batch.serialize(writer))?;
        services.iter().try_for_each(|statement| write_service_statement(statement, writer))?;
        votes.iter().try_for_each(|vote| write_vote(vote, height, writer))
    }
}

impl BorshDeserialize for Status {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let [
            is_voter,
            is_draining,
            has_anchor,
            has_retained_history,
            is_starved,
            is_late,
            is_suspicion_early,
            has_service_outage,
            has_recovery,
            has_echo,
            has_acknowledgement,
            has_batch,
            is_abstaining,
            has_services,
            is_host_full,
            uses_collector,
        ] = read_flags(reader)?;
        let vote_count = u8::deserialize_reader(reader)?;
        let position = PeerState {
            is_voter,
            is_draining,
            has_anchor,
            has_retained_history,
            is_starved,
            is_late,
            is_suspicion_early,
            has_service_outage,
            is_abstaining,
            is_host_full,
            uses_collector,
            epoch: read_varint(reader)?,
            view: read_varint(reader)?,
            height: read_varint(reader)?,
            clock_ms: read_varint(reader)?,
            next_view: read_varint(reader)?,
            suspected_until: read_varint(reader)?,
            quorum_round_trip_ms: read_varint(reader)?,
            voter_round_trip_ms: read_varint(reader)?,
            mean_round_trip_ms: read_varint(reader)?,
            processing_delay_ms: u8::deserialize_reader(reader)?,
            requested_pace_ms: u8::deserialize_reader(reader)?,
            exemption_slot: read_optional::<u8>(is_host_full, reader)?.and_then(|byte| byte.checked_sub(1)),
            missing_voters: read_varint(reader)?,
            last_recovery: match has_recovery {
                true => Some(RecoveryId { timestamp_ms: read_varint(reader)?, epoch: read_varint(reader)? }),
                false => None,
            },
        };
        let (stamp_ms, forwarded_count) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            position,
            stamp_ms,
            forwarded_count,
            echo_ms: read_optional(has_echo, reader)?,
            acknowledged: match has_acknowledgement {
                true => Some([read_varint(reader)?, read_varint(reader)?]),
                false => None,
            },
            batch: read_optional(has_batch, reader)?,
            services: has_services.then(|| read_service_statement(reader)).transpose()?,
            votes: (0..vote_count).map(|_| read_vote(position.height, reader)).collect::<Result<_, _>>()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use stockade_types::encode;

    use super::*;

    /// Any bytes that decode must encode to themselves, which covers every field and flag.
    #[test]
    fn random_encodings_are_canonical_and_keep_every_field() {
        let (mut random, mut decoded_count) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..20_000 {
            let mut bytes: Vec<u8> = (0..1_000).map(|_| random.u8(..) >> random.u8(..2)).collect();
            bytes[2] &= 0b1100_0011;
            let mut remainder = &bytes[..];
            let Ok(status) = Status::deserialize(&mut remainder) else { continue };
            assert_eq!(encode(&status), bytes[..bytes.len() - remainder.len()], "{status:?}");
            decoded_count += 1;
        }
        assert!(decoded_count > 5_000, "decoded_count={decoded_count}");
    }
}
