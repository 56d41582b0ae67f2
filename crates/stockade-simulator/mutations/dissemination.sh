# One mutation for each rule of stockade-gossip. The crate's own tests must catch it.
checks=(crate)

# Arguments: name, file under the crate's src/, text, replacement.
disable_rule() { check_replacement "$1" "stockade-gossip/src/$2.rs" "$3" "$4"; }

# Credit
disable_rule received-overrun credit 'self.received + amount > self.granted' false
disable_rule stated-overrun credit 'grant.spent > self.granted' false
disable_rule spend-within-credit credit 'amount <= self.spending_limit - self.spent' true
disable_rule lost-frames-return-credit credit 'self.peer_spent.max(grant.spent)' self.peer_spent
disable_rule received-frames-return-credit credit 'self.peer_spent.max(self.received)' self.peer_spent
disable_rule grant-window credit '(self.peer_spent + self.window)' u64::MAX
disable_rule grant-rate credit '.min(self.grants.get_available(now))' ''
disable_rule irrevocable-credit credit 'self.spending_limit.max(grant.granted)' 'grant.granted.max(self.spent)'
disable_rule charge-control-frames gossip 'link.receive_header(*credit, 1)' 'link.receive_header(*credit, 0)'
disable_rule charge-batches gossip 'link.batch_bytes.receive_amount(get_charge(encoding))' 'Ok(())'
disable_rule charge-symbols gossip 'link.symbol_bytes.receive_amount(get_charge(&symbol.frame))' 'Ok(())'
disable_rule minimum-charge gossip '.max(MIN_FRAME_CHARGE_BYTES)' ''
disable_rule batches-need-credit gossip 'link.batch_bytes.try_spend(get_charge(encoding))' true
disable_rule symbols-need-credit gossip 'link.symbol_bytes.try_spend(get_charge(&symbol.frame))' true
disable_rule grant-without-credit gossip 'matches!(channel, Channel::Datagram | Channel::Duplicated)' false
disable_rule drop-frames-of-old-link gossip 'self.transmits.retain(|transmit| transmit.peer != peer);' ''
disable_rule credit-follows-limits gossip 'link.batch_bytes.set_limit(limits.batch_bytes);' ''
disable_rule credit-covers-capacity limits '+ bodies_per_s * get_slice_bytes(0)' ''
disable_rule blame-unrequested gossip 'return Err(Reason::UnrequestedDelivery)' None

# Quotas
disable_rule charge-responses gossip 'budget.consume_with_debt(now, body.len() as u64)' '()'
disable_rule assured-responses gossip '[&mut self.quotas[peer.to_index()].responses, ' '['
disable_rule shared-responses gossip ', &mut self.shared_responses]' ']'
disable_rule signature-quota gossip '.try_consume(now, count as u64)' '.try_consume(now, 0)'
disable_rule signature-quota-per-purpose gossip '[purpose as usize]' '[0]'
disable_rule quotas-survive-reconnect gossip 'let link = is_connected' 'self.reset_member(peer); let link = is_connected'
disable_rule successor-gets-new-quotas gossip 'self.quotas[member.to_index()] = Quotas::new(&self.limits);' ''
disable_rule bucket-burst token_bucket '.min(to_microtokens(self.burst))' ''

# Coding and forwarding
disable_rule honest-slices-suffice coding/layout '} - max_faulty;' '};'
disable_rule base-spare-symbols coding/layout 'BASE_SPARE_SYMBOLS + source_count' source_count
disable_rule proportional-spare-symbols coding/layout '+ source_count / SOURCE_SYMBOLS_PER_SPARE' ''
disable_rule spare-slice coding/layout '.max(source_count.div_ceil(honest_count - 1))' ''
disable_rule symbol-length coding/symbol 'frame.len() == layout.get_frame_bytes()' true
disable_rule symbol-index coding/symbol 'usize::from(index) < layout.get_symbol_count()' true
disable_rule symbols-of-members-only gossip '!self.members.contains(peer) ||' ''
disable_rule longest-body gossip '> self.limits.max_body_bytes' '> u64::MAX - 1'
disable_rule forward-one-hop gossip 'symbol.body.source == peer' true
disable_rule forward-for-leader-only gossip 'symbol.body.source == self.leader' true
disable_rule no-slices-back-to-leader gossip '.without(self.id).without(self.leader)' '.without(self.id)'
disable_rule source-skips-lagging gossip '!self.lagging.contains(peer)' true
disable_rule relay-skips-lagging gossip '(self.members - self.lagging)' self.members
disable_rule forwarding-delay gossip '+ self.limits.max_forwarding_delay' ''
disable_rule large-symbols-on-stream gossip 'symbol.frame.len() <= MAX_DATAGRAM_FRAME_BYTES' true
disable_rule recoded-quorum-suffices coding/layout 'if is_recoded {' 'if false {'
disable_rule recoded-not-forwarded gossip '&& !symbol.body.is_recoded' ''
disable_rule recoded-within-quota gossip 'self.charge_response(now, peer, layout.get_slice_bytes() as u64)' true
disable_rule recoded-skips-lagging gossip '(requesters - self.lagging)' requesters

# Assembly
disable_rule verify-symbols assembly '**is_valid).count' 'true).count'
disable_rule distinct-indexes assembly '!std::mem::replace(&mut is_seen[usize::from(symbol.index)], true)' \
    '{ is_seen[0] = true; true }'
disable_rule corrupt-slice-ends assembly 'slice.is_corrupt ||' ''
disable_rule one-slice-per-member assembly '|| slice.symbols.len() >= layout.slice_length' ''
disable_rule one-honest-relay assembly 'assembly.slices.len() >= one_honest' true
disable_rule one-honest-relay-suffices assembly 'assembly.slices.len() >= one_honest' false
disable_rule leader-slice-suffices assembly 'assembly.slices.contains_key(&leader)' false
disable_rule bodies-per-member assembly 'bodies.len() as u64 > limits.bodies_per_s ||' ''
disable_rule bytes-per-member assembly '|| *charged_bytes > limits.symbol_buffer_bytes' ''
disable_rule decode-once assembly 'self.decoded.push_back(id);' ''
disable_rule decoding-rate assembly 'budget.try_consume(now, 1)' 'budget.try_consume(now, 0)'
disable_rule recoded-budget assembly '.entry((id.source, id.is_recoded))' '.entry((id.source, false))'
disable_rule recoded-needs-honest-relay assembly '&& !id.is_recoded &&' '&&'
disable_rule needed-relays assembly 'self.needed_relays =' 'let _ ='
disable_rule successor-inherits-no-symbols gossip 'self.assembler.reset_member(member);' ''

# Lanes
disable_rule repeat-batches lane_sender '(self.sent_sequence, self.acknowledged_sequence);' \
    '(self.sent_sequence, self.sent_sequence);'
disable_rule stream-after-repeat lane_sender 'is_streaming ||' ''
disable_rule stream-bursts lane_sender '|| unpaced_bytes > MAX_UNPACED_BATCH_BYTES' ''
disable_rule stream-fragments lane_sender 'batch.header.lane.is_bulk()' false
disable_rule late-stream-resend lane_sender '+ STREAM_TIMEOUT' ''
disable_rule acknowledgement-defers-resend lane_sender 'sent_at.max(self.acknowledged_at)' sent_at
disable_rule lower-acknowledgement lane_sender 'sequence != self.acknowledged_sequence' 'sequence > self.acknowledged_sequence'
disable_rule bounded-acknowledgement lane_sender '.min(i64::MAX as u64)' ''
disable_rule stop-without-credit lane_sender 'break;' ''
disable_rule restart-for-new-leader lane_sender '..Self::default() }' '..*self }'
disable_rule own-lanes-only lane_collector 'header.lane.get_owner() != owner' false
disable_rule current-incarnation lane_collector 'member.incarnation != header.incarnation' false
disable_rule next-batch-extends-chain lane_collector 'header.parent == head.digest &&' ''
disable_rule next-batch-within-window lane_collector '&& header.offset <= base.offset + window_bytes' ''
disable_rule first-batch-after-gap-stays lane_collector '&& !buffer.batches.contains_key(&header.sequence)' ''
disable_rule bytes-after-gap lane_collector 'buffer.unchained_bytes += batch.charge_bytes;' ''
disable_rule gap-allowance-returns lane_collector '.saturating_sub(advanced_bytes)' ''
disable_rule largest-charge lane_collector 'batch.charge_bytes > MAX_BATCH_BODY_BYTES as u64 + BATCH_CHARGE_BYTES' false
disable_rule stated-offset lane_collector 'batch.to_parent_tip() != head' false
disable_rule lane-window lane_collector 'buffer.charged_bytes > window_bytes' false
disable_rule shared-lane-limit lane_collector 'self.evict_batches(Self::get_max_bytes(membership), get_base);' ''
disable_rule oldest-bulk-lane-stays lane_collector '(false, arrival)' '(false, u64::MAX - arrival)'
disable_rule short-main-lane-stays lane_collector 'buffer.memory_bytes > MAX_UNPACED_BATCH_BYTES' true

# Requests
disable_rule request-needs-credit gossip 'self.fetcher.record_outcome(now, peer, request_id, Outcome::Missing);' ''
disable_rule needs-per-urgency fetcher/mod '*need_count < MAX_NEEDS_PER_URGENCY' true
disable_rule refusal-of-advertised fetcher/mod '!(request.was_advertised && is_needed)' true
disable_rule refusal-of-fallback fetcher/mod 'request.was_advertised &&' ''
disable_rule refusal-of-obsolete fetcher/mod '&& is_needed)' ')'
disable_rule late-refusal fetcher/mod '&& now <= request.stalled_at' ''
disable_rule reassign-on-disconnect fetcher/mod 'self.release_request(self.newest_now, peer, &request);' ''
disable_rule delivery-postpones-timers fetcher/mod '.postpone_bulk_timers(request.sent_at, until)' '.counters.request_count += 0'
disable_rule successor-gets-new-rank gossip 'self.fetcher.reset_rank(member);' ''
disable_rule merge-holders fetcher/need 'merged.holders | spec.holders' merged.holders
disable_rule merge-urgency fetcher/need 'merged.urgency.min(spec.urgency)' merged.urgency
disable_rule bounded-expected-size fetcher/need '.min(MIN_WINDOW_BYTES)' ''
disable_rule advert-clears-refusal fetcher/need '- (self.restated_spec.holders - self.spec.holders)' ''
disable_rule two-holders-for-vote fetcher/need 'urgency == Urgency::Blocking &&' 'false &&'
disable_rule widen-after-failures fetcher/need '(2 * failure_count)' '(0 * failure_count)'
disable_rule refusals-widen-small-needs-only fetcher/need 'if self.is_duplicable {' 'if true {'
disable_rule retry-delay fetcher/need 'now + self.retry_delay' now
disable_rule retry-backoff fetcher/need 'self.retry_delay * 2' self.retry_delay
disable_rule slots-per-holder fetcher/holder '&& used_slots < SLOTS_PER_HOLDER' ''
disable_rule bytes-per-holder fetcher/holder '&& used_bytes + expected_bytes <= MAX_HOLDER_BYTES' ''
disable_rule one-chunk-on-trial fetcher/holder '!is_on_trial' true
disable_rule request-rate fetcher/holder 'self.request_rate.consume_with_debt(now, 1);' ''
disable_rule reserved-requests fetcher/holder '> reserved_count' '> 0'
disable_rule second-response fetcher/holder 'request.is_answered = true;' ''
disable_rule late-response-is-used fetcher/holder '|| is_needed(&request.key)' ''
disable_rule forgotten-id-is-late fetcher/holder '(1..self.first_tracked_id).contains(&id)' false
disable_rule bounded-expired-requests fetcher/holder 'self.expired_requests.len() > MAX_EXPIRED_REQUESTS' false
disable_rule timeout-is-failure fetcher/holder 'if !request.is_answered {' 'if false {'
disable_rule late-delivery-is-failure fetcher/holder 'now < request.get_expiry()' false
disable_rule disconnect-is-failure fetcher/holder '.any(|request| !request.is_answered)' '.any(|_| false)'
disable_rule overdue-holder-ranks-last fetcher/holder 'now < self.backoff_until || self.has_overdue_request()' 'now < self.backoff_until'
disable_rule backoff-doubles fetcher/holder '2 * self.get_decayed_backoff(now)' Duration::ZERO
disable_rule backoff-decays fetcher/holder '2u32.saturating_pow(halving_count)' 1
disable_rule one-failure-per-backoff fetcher/holder 'if now >= self.backoff_until {' 'if true {'
disable_rule no-proof-during-backoff fetcher/holder 'self.is_proven = now >= self.backoff_until' 'self.is_proven = true'
disable_rule rank-by-response-time fetcher/holder 'self.response_times[usize::from(is_bulk)].max(self.round_trip)' self.round_trip
disable_rule rank-by-load fetcher/holder '1.0 + self.get_requested_bytes() as f64' '1.0 + 0.0'
disable_rule rank-by-backoff fetcher/holder 'if self.has_failed() {' 'if false {'
disable_rule random-choice fetcher/holder 'random.f64()' 0.0
disable_rule measure-again fetcher/holder '(!self.is_proven || now - self.measured_at > MAX_BACKOFF)' '!self.is_proven'
disable_rule probe-interval fetcher/holder 'self.next_probe_at = now + REQUEST_TIMEOUT' 'self.next_probe_at = now'
disable_rule hedge fetcher/scheduling 'need.record_overdue(peer);' ''
disable_rule duplicate-budget fetcher/scheduling 'total_bytes <= MIN_BULK_BYTES' true
disable_rule smallest-duplicates-first fetcher/scheduling 'need.spec.expected_bytes, need.priority' need.priority
disable_rule large-hedge-waits fetcher/scheduling '|| need.is_duplicable {' '|| true {'
disable_rule no-hedge-while-congested fetcher/scheduling '> self.connected.len() / 2' '> usize::MAX - 1'
disable_rule callers-order fetcher/scheduling '(need.spec.urgency, need.priority))' 'need.spec.urgency)'
disable_rule no-overtaking fetcher/scheduling 'is_budget_exhausted[index] |=' 'is_budget_exhausted[index] ='
disable_rule window fetcher/scheduling 'active_bytes + spec.expected_bytes <= limit_bytes' true
disable_rule demoted-rank-last fetcher/scheduling 'self.demoted.contains(peer)' false
disable_rule proven-rank-first fetcher/scheduling '(group, tier, cost, peer)' '(group, Tier::Proven, cost, peer)'
disable_rule busy-holder fetcher/scheduling 'is_busy &&' 'false &&'
disable_rule chunks-test-holders fetcher/scheduling 'Tier::Probation if urgency == Urgency::Background' 'Tier::Probation if false'
disable_rule chunk-waits-for-trusted fetcher/scheduling '&& has_trusted_candidate &&' '&& false &&'
disable_rule chunk-leaves-failed-advertisers fetcher/scheduling 'need.overdue_count > 0' false
disable_rule one-request-to-advertiser fetcher/scheduling '|| !is_awaiting_advertiser' ''
disable_rule second-request-to-fallback fetcher/scheduling '|| !is_awaiting_advertiser' '|| true'
disable_rule refusals-expire-while-busy fetcher/scheduling '!need.refused.is_empty() &&' 'false &&'
disable_rule probe fetcher/scheduling 'if is_served_by_proven_holder' 'if false'
disable_rule no-bulk-probe fetcher/scheduling '&& !is_bulk(&need.spec)' ''
disable_rule round-trip-cap fetcher/latency 'round_trip.min(self.round_trip_cap)' round_trip
disable_rule transfer-time fetcher/latency '+ transfer_time' ''
disable_rule bulk-timers-follow-median fetcher/latency 'self.bulk_median.max(self.idle_backoff)' self.idle_backoff
disable_rule idle-backoff fetcher/latency 'self.bulk_median.max(self.idle_backoff)' self.bulk_median
disable_rule timers-follow-holder-queue fetcher/latency '.mul_f64(factor)' ''
disable_rule window-grows fetcher/latency '(ratio - 1.0)' '(ratio - 1.0).min(0.0)'
disable_rule window-shrinks fetcher/latency '(ratio - 1.0)' '(ratio - 1.0).max(0.0)'
disable_rule window-follows-fastest fetcher/latency 'least_time.max(self.idle_backoff)' 'self.get_bulk_time()'
disable_rule window-halves-when-idle fetcher/latency 'self.background_window_bytes / 2' self.background_window_bytes
disable_rule window-covers-round-trip fetcher/latency '+ get_transferred_bytes(2 * self.round_trip_cap)' ''
disable_rule chunk-stall-limit fetcher/latency 'stall_delay.max(CHUNK_STALL_FACTOR * (self.round_trip_cap + TARGET_QUEUE_DELAY))' stall_delay
disable_rule bypass-stalling-holder fetcher/scheduling 'stalled_request_count + paced_stall_count > delivered_count' false
disable_rule delivery-shortens-timers fetcher/holder '.min(now + hedge_delay)' ''
disable_rule chunk-does-not-await-probation fetcher/scheduling '&& tier == Tier::Probation' '&& false'
disable_rule stall-allows-queue fetcher/latency '* 2 + TARGET_QUEUE_DELAY' '* 2'
