# Each rule of leader monitoring, succession and block repair, disabled. A scripted test must catch it.
checks=(stockade-simulator)
monitor=stockade-consensus/src/monitor/mod.rs
delays=stockade-consensus/src/monitor/delays.rs
succession=stockade-consensus/src/monitor/succession.rs
timing=stockade-consensus/src/timing.rs
repair=stockade-consensus/src/orderer/repair.rs
starvation=stockade-consensus/src/orderer/starvation.rs
recoding=stockade-replica/src/recoding.rs
overdue=stockade-replica/src/overdue.rs
conduct=stockade-replica/src/conduct.rs

# The grounds for suspicion.
for cause in Silent Unfit Draining InvalidBlock SlowTurnaround NoProgress OmittedLane UnclosedEpoch StaleTimestamp SlowDelivery; do
    check_replacement "no-ground-$cause" $monitor 'applies.then_some(cause))' \
        "(applies && cause != Cause::$cause).then_some(cause))"
done
check_replacement no-joining $monitor 'Some(Cause::Joined) }' 'None }'
check_replacement joining-at-once $monitor 'is_accusing && *time >= JOIN_DELAY' 'is_accusing'
check_replacement no-early-suspicion $monitor '(facts.is_current && self.check_silence' '(false && self.check_silence'
check_replacement suspicion-while-cut-off $monitor 'active_members.len() + 1 >=' 'usize::MAX >='
check_replacement no-startup-grace $monitor '&& now >= self.grace_until' ''
check_replacement constant-timeouts $monitor 'timeout.saturating_mul(factor)' 'timeout.saturating_mul(factor.min(1))'
check_replacement pause-is-omission $monitor '| proposed_at - since >' '| now.max(proposed_at) - since >'

# What counts as a delay.
check_replacement untimed-late-bodies $delays 'block_age.saturating_sub(self.allowed.body)' 'block_age * 0'
check_replacement untimed-lacking-bodies stockade-consensus/src/orderer/mod.rs 'block.body.is_err() ||' ''
check_replacement untimed-prepares stockade-consensus/src/orderer/mod.rs '|| block.get_id().height > self.get_prepared_height()' ''
check_replacement timed-voters $delays 'orderer.get_ready_height()' 'orderer.get_final_height()'
check_replacement no-owed-rate $delays 'self.service.is_underserved ||' ''
check_replacement no-lane-waits $delays 'if self.may_own_lane_wait(context, orderer, facts)' 'if false'
check_replacement no-forgiveness $delays 'saturating_sub(self.get_forgiven_excess(now - self.updated_at))' 'max(Duration::ZERO)'

# The allowances.
check_replacement no-load-delay $delays '+ load_delay' '+ load_delay * 0'
check_replacement unconfirmed-load-delay $delays '.min(timing.get_host_delay() * LOAD_DELAY_PER_HOST_DELAY)' ''
check_replacement no-host-delay $timing '2 * self.processing_delay + self.queue_delay' 'Duration::ZERO'
check_replacement no-distant-first-leader $delays 'orderer.get_view() == 0 &&' 'false &&'
check_replacement no-distant-relays $timing 'relays.iter().map' 'relays.iter().take(0).map'
check_replacement no-proved-slack $succession '(measured_slack + proved_slack)' '(measured_slack + proved_slack * 0)'
check_replacement unproved-slack $succession '.saturating_sub(context.membership.thresholds.max_faulty as u32)' ''

# The choice of a successor.
check_replacement distant-successor $succession 'candidates - select_distant_members(context)' 'candidates'
check_replacement nonvoting-successor $succession 'peer.get_voted_height() >= min_height' 'peer.get_voted_height() >= min_height * 0'
check_replacement replaced-successor $succession '.rev().take(context.membership.thresholds.max_faulty)' '.take(0)'
check_replacement adjacent-successor $succession 'view % order_length + max_faulty as u64' 'view % order_length + 1 + max_faulty as u64 * 0'
check_replacement no-return-after-shutdown $succession 'departure == Departure::ShutDown' 'false'
check_replacement skipping-after-short-views $succession 'self.short_view_count > context.membership.thresholds.one_honest' 'false'

# Repair and starvation.
check_replacement no-recoded-slices $recoding '(!requesters.is_empty())' '(false)'
check_replacement no-relayed-proposals $recoding 'select_requesters(context, orderer).iter()' 'select_requesters(context, orderer).iter().take(0)'
check_replacement recoding-under-heavy-load $recoding '|| orderer.is_load_heavy(context)' ''
check_replacement signed-canonical-body $starvation '..BATCH_PREFIX_BYTES].fill(0)' '..BATCH_PREFIX_BYTES].len()'
check_replacement short-starvation $starvation 'self.level = max_level;' ''
check_replacement lapsing-starvation $starvation 'if height > self.counted_height' 'if false'
check_replacement late-repair $repair 'if (relays - preparers).is_empty() &&' 'if false && (relays - preparers).is_empty() &&'
check_replacement early-repair $repair '(slice_timeout + margin) *' '(slice_timeout * 0 + margin) *'

# Overdue batches.
check_replacement one-chain-per-interval $overdue '.max(OVERDUE_INTERVAL / MAX_CHAINS_PER_INTERVAL)' '.max(OVERDUE_INTERVAL)'

# Statistical reports.
check_replacement no-late-prepare stockade-consensus/src/orderer/voting.rs 'if self.committed_height > last_height' 'if false && self.committed_height > last_height'
check_replacement only-commits-count stockade-consensus/src/peers.rs 'self.prepare_height.min(self.position.height)' '0'
check_replacement no-missing-votes $conduct 'observations.unvoted_block_count > MAX_VOTE_LAG_BLOCKS' 'false'
check_replacement no-lag-excuse $conduct '|| lagging.contains(member)' '|| lagging.len() > 999'
check_replacement reports-under-heavy-load $conduct 'orderer.is_load_heavy(&group.to_context())' 'false'

# A leader that tries to restart the timers.
check_replacement link-clears-chains stockade-replica/src/replica/ingress.rs \
    'self.overdue.repeat_relays(self.group.now.instant);' 'self.overdue.clear_batches();'
check_replacement untimed-withheld-credit $overdue 'chain.relayed_at.get_or_insert(' 'None.get_or_insert('
check_replacement any-batch-is-a-turn stockade-replica/src/own_lanes.rs 'tip.offset >= self.turn.0' 'true'
