//! Members with instant links. Member 0 is the source of every body.

use std::time::Duration;

use bytes::Bytes;
use stockade_gossip::{Gossip, Limits};
use stockade_types::{Channel, Instant, MemberSet, Parameters, ReplicaId, Thresholds};

pub const SOURCE: ReplicaId = ReplicaId::from_index(0);

pub struct Network {
    /// No artifact is requested by name here, so its key is `()`.
    pub members: Vec<Gossip<()>>,
    pub now: Instant,
}

pub struct Outcome {
    /// The members that restored exactly the body.
    pub decoder_count: usize,
    pub busiest_sender_bytes: usize,
}

impl Network {
    pub fn new(member_count: usize) -> Self {
        let ids: MemberSet = (0..member_count).map(ReplicaId::from_index).collect();
        let limits =
            Limits::new(Thresholds::from_member_count(member_count), &Parameters::default(), 4_000_000);
        let create_member = |id| {
            let mut gossip = Gossip::new(id, ids, limits, 7);
            gossip.set_leader(SOURCE);
            ids.without(id).iter().for_each(|peer| gossip.replace_link(peer, true));
            gossip
        };
        Self { members: ids.iter().map(create_member).collect(), now: Instant(0) }
    }

    /// Delivers the queued frames that `filter` passes, and adds their sizes to each sender's count.
    fn deliver_frames(&mut self, filter: &impl Fn(usize, Bytes) -> Option<Bytes>, sent_bytes: &mut [usize]) {
        for (sender, sent_bytes) in sent_bytes.iter_mut().enumerate() {
            while let Some(transmit) = self.members[sender].poll_transmit() {
                let Some(frame) = filter(sender, transmit.frame) else { continue };
                *sent_bytes += frame.len();
                let receiver = &mut self.members[transmit.peer.to_index()];
                receiver
                    .handle_frame::<()>(self.now, ReplicaId::from_index(sender), frame)
                    .expect("no frame is blamable");
            }
        }
    }

    /// Renews every standing request, then sends `body` over two hops. `filter` sees each symbol and its sender.
    pub fn disseminate_body(
        &mut self,
        body: &[u8],
        filter: impl Fn(usize, Bytes) -> Option<Bytes>,
    ) -> Outcome {
        let member_count = self.members.len();
        self.now = self.now + Duration::from_secs(1);
        for member in &mut self.members {
            member.update_credit(self.now, None);
            (0..member_count).for_each(|peer| {
                _ = member.send_control(self.now, ReplicaId::from_index(peer), Channel::Datagram, &())
            });
        }
        self.deliver_frames(&|_, frame| Some(frame), &mut vec![0; member_count]);

        let mut sent_bytes = vec![0; member_count];
        let coded = self.members[0].encode_body(self.now, &[body]).expect("the body's length is in range");
        self.members[0].disperse_body(&coded);
        self.deliver_frames(&filter, &mut sent_bytes);
        self.members.iter_mut().for_each(Gossip::forward_slices);
        self.deliver_frames(&filter, &mut sent_bytes);
        let decoded = self.members.iter_mut().filter_map(|member| member.poll_body(self.now));
        Outcome {
            decoder_count: decoded.filter(|(source, decoded)| *source == SOURCE && decoded == body).count(),
            busiest_sender_bytes: sent_bytes.into_iter().max().unwrap_or(0),
        }
    }
}
