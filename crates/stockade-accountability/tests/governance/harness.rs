//! A log whose blocks are final at once, with the keys of every member.

use std::{cell::Cell, collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use stockade_accountability::{Governance, MemberState, RecordError};
use stockade_types::{testing::TestGroup, *};

pub struct Log {
    pub governance: Arc<Governance>,
    pub epochs: EpochChain,
    pub time_ms: u64,
    pub view: u64,
    /// The block time of each epoch change.
    pub closing_times_ms: Vec<u64>,
    height: u64,
    pub rules_version: u16,
    pub keys: BTreeMap<PublicKey, SecretKey>,
}

pub fn to_replica(index: usize) -> ReplicaId {
    ReplicaId::from_index(index)
}

thread_local! {
    static KEEPS_VERSION_1_RULES: Cell<bool> = const { Cell::new(false) };
}

/// Repeats `tests` under the rules by which a log of an earlier release is replayed.
pub fn run_with_version_1_rules(tests: &[fn()]) {
    KEEPS_VERSION_1_RULES.set(true);
    tests.iter().for_each(|test| test());
    KEEPS_VERSION_1_RULES.set(false);
}

impl Log {
    pub fn new(member_count: usize) -> Self {
        let mut log = Self::with_version_1_rules(member_count);
        if !KEEPS_VERSION_1_RULES.get() {
            log.activate_current_rules();
        }
        log
    }

    pub fn with_version_1_rules(member_count: usize) -> Self {
        let TestGroup { keys, epochs, membership } = TestGroup::new(member_count);
        Self {
            governance: Arc::new(Governance::new(&membership)),
            epochs,
            time_ms: 1_800_000_000_000,
            view: 0,
            closing_times_ms: Vec::new(),
            height: 0,
            rules_version: FORMAT_VERSION,
            keys: keys.into_iter().map(|key| (key.get_public_key(), key)).collect(),
        }
    }

    /// Appends the first block that states the current rules.
    pub fn activate_current_rules(&mut self) {
        self.rules_version = RULES_VERSION;
        self.append_records(&[]);
    }

    pub fn get_membership(&self) -> Arc<Membership> {
        self.epochs.get_newest().clone()
    }

    pub fn get_epoch(&self) -> &Epoch {
        &self.epochs.get_newest().epoch
    }

    pub fn get_member(&self, index: usize) -> &Member {
        self.get_epoch().get_member(to_replica(index)).unwrap()
    }

    pub fn get_key(&self, index: usize) -> &SecretKey {
        &self.keys[&self.get_member(index).public_key]
    }

    pub fn get_state(&self, index: usize) -> MemberState {
        self.governance.get_member_state(to_replica(index))
    }

    pub fn generate_key(&mut self) -> PublicKey {
        let key = SecretKey::from_seed(Digest::of_value("test", &self.keys.len()).0);
        self.keys.insert(key.get_public_key(), key.clone());
        key.get_public_key()
    }

    pub fn check_record(&self, record: &Record) -> Result<(), RecordError> {
        self.governance.check_record(&self.epochs, record)
    }

    fn create_header(&mut self, next_epoch: Option<Digest>) -> BlockHeader {
        self.height += 1;
        BlockHeader {
            format_version: if next_epoch.is_some() { FORMAT_VERSION } else { self.rules_version },
            group_id: self.epochs.get_group_id(),
            epoch: self.get_epoch().number,
            view: self.view,
            height: self.height,
            parent: Digest::ZERO,
            timestamp_ms: self.time_ms,
            backlog_bytes: 0,
            cut: Vec::new(),
            next_epoch,
        }
    }

    pub fn append_encodings(&mut self, records: &[(ReplicaId, Bytes)]) {
        self.append_from_start(1, records);
    }

    /// Appends a block whose batches have `start_id`, which is 0 in a log of release 0.1.
    pub fn append_from_start(&mut self, start_id: u32, records: &[(ReplicaId, Bytes)]) {
        let header = self.create_header(None);
        let create_entry = |(owner, encoding): &(ReplicaId, Bytes)| {
            (*owner, Record::create_block_entry(encoding.clone(), start_id, header.compute_digest()))
        };
        let entries: Vec<_> = records.iter().map(create_entry).collect();
        Governance::apply_block(&mut self.governance, &self.epochs, &header, &entries);
    }

    /// Appends one block, with `records` spread over the members' lanes.
    pub fn append_records(&mut self, records: &[Record]) {
        let lane_owners: Vec<_> = self.get_membership().members.iter().collect();
        let encodings = records.iter().map(|record| Bytes::from(encode(record)));
        self.append_encodings(&lane_owners.into_iter().cycle().zip(encodings).collect::<Vec<_>>());
    }

    /// Appends the closing block of the pending epoch, if there is one.
    pub fn close_epoch(&mut self) {
        let Some(epoch) = self.governance.get_pending_epoch().cloned() else { return };
        let header = self.create_header(Some(epoch.compute_digest()));
        let block = BlockRef {
            epoch: header.epoch,
            view: header.view,
            height: header.height,
            digest: header.compute_digest(),
        };
        let (statement, membership) =
            (CommitStatement { block, summary: Some(Digest::ZERO) }, self.get_membership());
        let signatures = membership.members.iter().take(membership.thresholds.quorum).map(|signer| {
            let signature = self.get_key(signer.to_index()).sign_statement(header.group_id, &statement);
            CommitSignature { signer, attests_summary: true, signature }
        });
        let certificate = Certificate { block, summary: Digest::ZERO, signatures: signatures.collect() };
        self.epochs
            .append_proof(Arc::new(EpochProof { closing_header: header.clone(), certificate, epoch }))
            .unwrap();
        Governance::apply_block(&mut self.governance, &self.epochs, &header, &[]);
        self.view = 0;
        self.closing_times_ms.push(self.time_ms);
    }

    /// Appends an empty block every 100 ms, and closes each pending epoch.
    pub fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 100 {
            self.time_ms += 100;
            self.append_records(&[]);
            self.close_epoch();
        }
    }

    pub fn create_complaint(
        &self,
        accuser: usize,
        accused: usize,
        reason: Reason,
        timestamp_ms: u64,
    ) -> Record {
        let statement = ComplaintStatement::new(
            self.get_epoch().number,
            to_replica(accuser),
            to_replica(accused),
            reason,
            timestamp_ms,
        );
        Record::Complaint(statement.sign_with(self.get_key(accuser), &self.get_membership()))
    }

    pub fn create_complaints(&self, accusers: Range<usize>, accused: usize, reason: Reason) -> Vec<Record> {
        accusers.map(|accuser| self.create_complaint(accuser, accused, reason, self.time_ms)).collect()
    }

    pub fn append_complaints(&mut self, accusers: Range<usize>, accused: usize, reason: Reason) {
        self.append_records(&self.create_complaints(accusers, accused, reason));
    }

    pub fn create_vote_proof(&self, signer: usize) -> Record {
        self.create_vote_proof_in_view(signer, 0)
    }

    pub fn create_vote_proof_in_view(&self, signer: usize, view: u64) -> Record {
        let [first, second] = [1, 2].map(|digest_byte| {
            let block = BlockRef {
                epoch: self.get_epoch().number,
                view,
                height: self.height,
                digest: Digest([digest_byte; 32]),
            };
            let statement = PrepareStatement { block };
            (statement, self.get_key(signer).sign_statement(self.epochs.get_group_id(), &statement))
        });
        Record::Proof(Proof::Prepare { signer: to_replica(signer), first, second })
    }

    pub fn create_batch_proof(&self, signer: usize) -> Record {
        let (lane, incarnation) = (LaneId::bulk_of(to_replica(signer)), self.get_member(signer).incarnation);
        let [first, second] = [1, 2].map(|digest_byte| {
            let statement = BatchStatement {
                lane,
                incarnation,
                start_id: 0,
                sequence: 1,
                digest: Digest([digest_byte; 32]),
            };
            (statement, self.get_key(signer).sign_statement(self.epochs.get_group_id(), &statement))
        });
        Record::Proof(Proof::Batch { first, second })
    }

    pub fn append_proof(&mut self, signer: usize) {
        self.append_records(&[self.create_vote_proof(signer)]);
    }

    pub fn create_rejoin(&self, index: usize) -> Record {
        let nonce = Digest::of_value("test", &(self.height, index));
        Record::create_rejoin(self.get_key(index), &self.get_membership(), to_replica(index), nonce)
    }

    pub fn append_rejoin(&mut self, index: usize) {
        self.append_records(&[self.create_rejoin(index)]);
    }

    pub fn create_proposal(&self, proposer: usize, changes: Vec<Change>) -> ChangeProposal {
        ChangeProposal {
            base_epoch: self.get_epoch().number,
            proposer: to_replica(proposer),
            created_at_ms: self.time_ms,
            changes,
        }
    }

    pub fn create_approvals(
        &self,
        approvers: impl IntoIterator<Item = usize>,
        proposal: &ChangeProposal,
    ) -> Vec<Record> {
        let group_id = self.epochs.get_group_id();
        (approvers.into_iter())
            .map(|approver| {
                Record::create_approval(
                    self.get_key(approver),
                    group_id,
                    to_replica(approver),
                    proposal.clone(),
                )
            })
            .collect()
    }

    /// Has every member that is not disconnected approve `changes`, and closes the epoch.
    pub fn adopt_changes(&mut self, changes: Vec<Change>) -> Vec<Record> {
        let connected = self.get_membership().members - self.governance.get_disconnected();
        let approvers: Vec<_> = connected.iter().map(ReplicaId::to_index).collect();
        let approvals =
            self.create_approvals(approvers.clone(), &self.create_proposal(approvers[0], changes));
        self.append_records(&approvals);
        self.close_epoch();
        approvals
    }

    pub fn create_addition(&mut self, index: usize) -> Change {
        let address = format!("host-{index}.example:7000");
        Change::Add {
            replica: to_replica(index),
            public_key: self.generate_key(),
            peer_address: address.clone(),
            api_address: address,
        }
    }
}
