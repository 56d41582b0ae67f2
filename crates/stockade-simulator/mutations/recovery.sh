# One mutation for each rule that lets a restarted or lagging replica recover.
checks=(crate stockade-simulator)

check_replacement start-id stockade-replica/src/signing_guard.rs 'self.nonce.0[index]' 'index as u8'
check_replacement ready-lag-in-time stockade-replica/src/readiness.rs \
    'self.lag.get_duration(group.now.instant) > MAX_READY_LAG' false
check_replacement slices-wait-for-short-lag stockade-replica/src/lag.rs \
    'lag_blocks <= to_block_count(group, MAX_LIVE_LAG)' 'lag_blocks <= to_block_count(group, max_lag)'
check_replacement slices-resume-without-progress stockade-replica/src/lag.rs '|| now - reached_at > max_lag' ''
check_replacement history-replaces-slices stockade-transport/src/live_share.rs '+ typical_bytes' ''
check_replacement history-beside-slices stockade-transport/src/live_share.rs '.saturating_sub(sent_bytes)' ''
check_replacement early-batches-fit-frames stockade-sync/src/history/chunks.rs 'header.cut.iter().all(fits_window)' true
