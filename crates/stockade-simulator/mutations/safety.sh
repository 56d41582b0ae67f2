# Safety and recovery. Only the simulator may catch these, since they measure its blind spots.
checks=(stockade-simulator sweep)

check_mutation quorum-of-half stockade-types/src/ids.rs \
    's|quorum: 2 \* member_count / 3 \+ 1|quorum: member_count / 2|'
check_mutation publish-before-sync stockade-replica/src/replica/mod.rs \
    's|(self\.outputs\.push_back\(Output::Sync \{[^;]*;)|$1 self.handle_input(now, Input::Synced { token });|'
check_mutation unchecked-view-start stockade-consensus/src/view_change.rs \
    's|report\.1 > highest|report.1 > highest && false|'
check_mutation view-ignores-reports stockade-consensus/src/voter.rs \
    's#\|certificate\| certificate\.block\.into\(\)\)#|_| EPOCH_BASE)#'
check_mutation unlogged-body stockade-consensus/src/orderer/voting.rs \
    's|self\.events\.extend\([^;]*take\(index \+ 1\)\.flat_map\(log_body\)\);||' \
    's|self\.events\.extend\([^;]*take\(prepared_index \+ 1\)\.flat_map\(log_body\)\);||'
check_mutation report-unavailable-certificate stockade-consensus/src/orderer/voting.rs \
    's|self\.pipeline\.count_held_blocks\(\) as u64|self.pipeline.blocks.len() as u64|'
check_mutation unverified-tips stockade-consensus/src/orderer/voting.rs \
    's|block\.is_authentic == Some\(true\)|true|'
check_mutation unbounded-pipeline stockade-consensus/src/orderer/voting.rs \
    's|index >= 2 \* MAX_PIPELINE_DEPTH|false|'
check_mutation no-anchor-prepare stockade-consensus/src/orderer/proposing.rs \
    's|(back\(\)\.filter\(._. )is_first_in_view|${1}false|'
check_mutation unchecked-charges stockade-consensus/src/body_store.rs \
    's|if is_charge_waived \{|if true {|'
check_mutation child-of-closing-block stockade-consensus/src/block_rules.rs \
    's|if self\.is_closed|if false|'
check_mutation no-deduplication stockade-consensus/src/ledger.rs \
    's|&& (self\.dedup\.insert_entry\(DedupEntry[^)]*\))|&& ($1 \|\| true)|'
check_mutation leader-endorses-timestamp stockade-consensus/src/orderer/voting.rs \
    's|index < endorsed_count && header\.timestamp_ms < context\.now\.unix_ms|index < endorsed_count|'
check_mutation unverified-symbols stockade-gossip/src/assembly.rs \
    's#\*\*is_valid\)\.count#true).count#'
check_mutation blame-late-response stockade-gossip/src/gossip.rs \
    's|(ResponseError::Late\) => )None|${1}return Err(Reason::UnrequestedDelivery)|'
check_mutation stale-disk-votes stockade-replica/src/signing_guard.rs \
    's|!self\.reveals_forgotten_statement\(group, statements\)|true|'
check_mutation ready-without-barrier stockade-replica/src/readiness.rs \
    's#\|barrier\| final_sequence >= barrier#|_| true#'
check_mutation omission-unpunished stockade-replica/src/overdue.rs \
    's#(chain\.relayed_at\))\.min\(\)#$1.min().filter(|_| false)#'
