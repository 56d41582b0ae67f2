//! A proposal with its body, as a hostile leader sees it before it codes and sends it.

use bytes::Bytes;
use stockade_gossip::{CodedBody, Symbol, decode_body};
use stockade_replica::wire::{BlockBody, Control, Frame, SignedProposal};
use stockade_types::{
    Batch, BlockHeader, Channel, MAX_DATAGRAM_FRAME_BYTES, MemberSet, Membership, ReplicaId, SecretKey,
    Signature, TipSignatures,
};

use super::{Outgoing, create_control_frame, sign_proposal};

#[derive(Clone, Debug)]
pub struct LeaderBlock {
    pub signed: SignedProposal,
    /// The encoded batches that travel with the block.
    pub batches: Vec<Bytes>,
}

impl LeaderBlock {
    /// Signs `header` in `view`. A tip that is not among `batches` gets an invalid signature.
    pub fn new(
        membership: &Membership,
        key: &SecretKey,
        view: u64,
        header: BlockHeader,
        batches: &[&Batch],
    ) -> Self {
        let find_signature =
            |tip| batches.iter().find(|batch| batch.to_tip() == tip).map(|batch| batch.to_tip_signature());
        let invalid_signature = stockade_types::TipSignature { start_id: 0, signature: Signature([0; 64]) };
        let signatures: Vec<_> =
            header.cut.iter().map(|&tip| find_signature(tip).unwrap_or(invalid_signature)).collect();
        let tip_signatures = TipSignatures::aggregate(membership, &header.cut, &signatures);
        let signed = SignedProposal { proposal: sign_proposal(key, view, header), tip_signatures };
        Self { signed, batches: batches.iter().map(|batch| batch.encoding.clone()).collect() }
    }

    /// Returns the block whose proposal and symbols are among `frames`, which `leader` is about to send.
    pub(super) fn from_frames(leader: ReplicaId, frames: &[Frame]) -> Option<Self> {
        let signed = frames.iter().find_map(|frame| match frame {
            Frame::Control { body: Control::Proposal(signed), .. } => Some(signed.clone()),
            _ => None,
        })?;
        let symbols: Vec<&Symbol> = (frames.iter())
            .filter_map(|frame| if let Frame::Symbol(symbol) = frame { Some(symbol) } else { None })
            .filter(|symbol| symbol.body.source == leader)
            .collect();
        let source_count = symbols.first()?.layout.source_count;
        let body = BlockBody::decode(decode_body(symbols.get(..source_count)?)?)?;
        Some(Self { signed, batches: body.batches })
    }

    pub fn get_header(&self) -> &BlockHeader {
        &self.signed.proposal.header
    }

    /// Returns the same body under another header.
    pub fn with_header(&self, key: &SecretKey, header: BlockHeader) -> Self {
        let proposal = sign_proposal(key, self.signed.proposal.view, header);
        Self { signed: SignedProposal { proposal, ..self.signed.clone() }, batches: self.batches.clone() }
    }

    pub fn encode_body(&self, leader: ReplicaId, members: MemberSet) -> CodedBody {
        let body =
            BlockBody { proposal: self.signed.proposal.clone(), batches: self.batches.clone() }.encode();
        CodedBody::encode(leader, members.len() - 1, body).expect("the body is within MAX_BODY_BYTES")
    }

    /// Returns symbols with valid paths that restore different bodies, depending on which of them a member uses.
    pub fn encode_non_codeword(&self, leader: ReplicaId, members: MemberSet) -> CodedBody {
        let symbols = self.encode_body(leader, members).symbols;
        let mut data: Vec<_> = symbols.iter().map(|symbol| symbol.get_data().to_vec()).collect();
        data.iter_mut().skip(1).step_by(2).flatten().for_each(|byte| *byte ^= 1);
        let data: Vec<_> = data.iter().map(Vec::as_slice).collect();
        CodedBody::commit_to_symbols(leader, members.len() - 1, symbols[0].body.body_bytes as usize, &data)
            .expect("the layout is that of the codeword")
    }

    pub fn create_proposal_frame(&self, peer: ReplicaId) -> Outgoing {
        let frame = create_control_frame(Control::Proposal(self.signed.clone())).encode();
        Outgoing { peer, channel: Channel::Protected, frame }
    }

    /// Returns what a correct leader sends to `receivers`: the proposal, and each one's slice.
    pub fn create_frames(
        &self,
        leader: ReplicaId,
        members: MemberSet,
        receivers: MemberSet,
    ) -> Vec<Outgoing> {
        let proposals = receivers.without(leader).iter().map(|peer| self.create_proposal_frame(peer));
        proposals.chain(create_slice_frames(&self.encode_body(leader, members), members, receivers)).collect()
    }
}

/// Returns the slice of `body` for each of `receivers`.
pub fn create_slice_frames(body: &CodedBody, members: MemberSet, receivers: MemberSet) -> Vec<Outgoing> {
    let (source, slice_length) = (body.symbols[0].body.source, body.symbols[0].layout.slice_length);
    let slices = members.without(source).iter().zip(body.symbols.chunks(slice_length));
    let create_frames = |(peer, slice): (ReplicaId, &[Symbol])| -> Vec<_> {
        let is_datagram = slice[0].frame.len() <= MAX_DATAGRAM_FRAME_BYTES;
        let channel = if is_datagram { Channel::Datagram } else { Channel::Batch };
        slice.iter().map(|symbol| Outgoing { peer, channel, frame: symbol.frame.clone() }).collect()
    };
    slices.filter(|(peer, _)| receivers.contains(*peer)).flat_map(create_frames).collect()
}
