# The rules of the leader's budget, its congestion controller and the pace. The crate's own tests must catch them.
checks=(crate)

budget=stockade-consensus/src/budget.rs
check_replacement budget-follows-median $budget 'select_largest(member_demands, member_count.div_ceil(2))' \
    'select_largest(member_demands, 1)'
check_replacement demand-is-averaged $budget '*demand = (*mean).max(*demand);' ''
check_replacement established-first $budget 'bytes.min(max_bytes).min(room_bytes)' 0
check_replacement established-leave-a-third $budget '- budget_bytes / BUDGET_FACTOR' ''
check_replacement established-burst $budget 'to_bytes(established_rate) * BURST_FACTOR' sustained_bytes
check_replacement waiting-load-establishes-nothing $budget 'now >= load.frozen_until' true
check_replacement established-grows-with-median $budget 'rate * (median_rate as f64 /' 'rate * (0.0 /'
check_replacement broad-burst $budget '.saturating_add(self.compute_burst_bytes(&remainders, member_count))' ''
check_replacement stretch-earns-nothing $budget 'timing.base_interval.as_millis()' 'timing.interval.as_millis()'
check_replacement small-demand-first $budget 'bytes - *light_bytes <= share_bytes' false
check_replacement stall-is-no-decline $budget '.min(block_interval.mul_f64(MAX_INTERVAL_STRETCH))' ''

congestion=stockade-consensus/src/congestion.rs
check_replacement slow-commits-shrink $congestion 'step.exp()' 'step.max(0.0).exp()'
check_replacement fast-commits-grow $congestion 'step.exp()' 'step.min(0.0).exp()'
check_replacement base-ignores-waiting-load $congestion '!is_limiting ||' 'true ||'
check_replacement base-follows-at-least-fraction $congestion '|| self.spare_fraction <= MIN_FRACTION' ''
check_replacement late-block-closes $congestion 'if is_late {' 'if false {'
check_replacement view-starts-closed $congestion 'if is_limiting {' 'if false {'
check_replacement unused-room-returns-slowly $congestion '&& !is_used' '&& false'

pace=stockade-consensus/src/pace.rs
check_replacement pace-rises $pace 'if self.is_short_of_cpu {' 'if false {'
check_replacement pace-falls $pace '{ self.agreed.saturating_sub(PACE_STEP) }' '{ self.agreed }'
check_replacement pace-hysteresis $pace 'MAX_WAITING_SHARE * faster_ratio' MAX_WAITING_SHARE
check_replacement pace-of-a-quorum $pace ', thresholds.quorum)' ', 1)'
check_replacement pace-of-voters-only $pace '<= MAX_PIPELINE_DEPTH as u64' '<= u64::MAX - 1'

check_replacement oldest-message-gets-room stockade-consensus/src/cut.rs '+ oldest_bytes +' '+ oldest_bytes * 0 +'
