# The rules of dissemination outside stockade-gossip: repairs, recoding, overdue batches, statuses and the seal time.
checks=(crate stockade-simulator)

repair=stockade-consensus/src/orderer/repair.rs
check_replacement wait-for-honest-slices $repair '|| context.poll_deadline(due_at)' '|| true'
check_replacement request-body $repair '|| context.poll_deadline(due_at)' ''
check_replacement wait-for-proposal $repair 'context.poll_deadline(since + timeout)' true
check_replacement request-proposal $repair 'needs.extend(self.collect_proposal_need(context));' ''
check_replacement request-once-all-relayed $repair '(relays - preparers).is_empty()' false
check_replacement inherited-body-at-once $repair '|| is_inherited ||' '||'
check_replacement leader-is-asked-last $repair '}.without(leader)' '}'

recoding=stockade-replica/src/recoding.rs
check_replacement recode-for-starved $recoding 'starved.without(leader)' MemberSet::EMPTY
check_replacement recode-only-for-starved $recoding 'peer.position.is_starved &&' ''
check_replacement relay-proposal $recoding 'gossip.send_control(context.now.instant, peer, Channel::Control, &body);' ''
check_replacement no-recoding-under-load $recoding '|| orderer.is_load_heavy(context)' ''

overdue=stockade-replica/src/overdue.rs
check_replacement verify-overdue-chain $overdue '&& batch.verify_signature(membership)' ''
check_replacement overdue-from-owner-only $overdue 'peer == owner && held.is_none()' 'held.is_none()'
check_replacement overdue-interval $overdue '&& now >= self.next_chain_at[owner.to_index()]' ''
check_replacement overdue-chain-size $overdue 'if charged_bytes <= MAX_CHAIN_BYTES &&' if
check_replacement spread-relays $overdue 'OVERDUE_INTERVAL.mul_f64(share)' 'OVERDUE_INTERVAL.mul_f64(0.0)'
check_replacement repeat-relay $overdue '(!is_repeated).then_some' false.then_some
check_replacement verify-relayed-fragment $overdue 'batch.verify_signature(context.membership)' true

statuses=stockade-replica/src/status_sender.rs
check_replacement vote-in-next-status $statuses 'version > earlier_version || !is_new' '!is_new'
check_replacement vote-in-heartbeat $statuses 'version > earlier_version || !is_new' 'version > earlier_version'
check_replacement duplicate-votes $statuses 'if is_new { Channel::Duplicated }' 'if false { Channel::Duplicated }'
check_replacement newest-status-only $statuses 'serial > newest_serial' true
check_replacement no-statement-beside-slice $statuses '.filter(|_| !has_slice)' ''

check_replacement align-batches stockade-replica/src/own_lanes.rs 'slot.unwrap_or(self.sealed_at + interval)' \
    'self.sealed_at + interval'
check_replacement margin-follows-misses stockade-replica/src/cadence.rs '(self.margin + step)' self.margin
