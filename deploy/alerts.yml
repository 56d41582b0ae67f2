# Prometheus alert rules. docs/monitoring.md explains them, and docs/operations.md has the procedures.
#
# A hostile replica controls its own metrics. Rules about a group therefore use the median of its replicas, and rules
# about a peer need more than a third of the replicas that are scraped.
groups:
  - name: stockade-group
    rules:
      - alert: StockadeGroupStalled
        expr: quantile by (group) (0.5, changes(stockade_height[1m])) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} finalizes no blocks. Run `stockade doctor`."
      - alert: StockadeNoSpareVotes
        expr: quantile by (group) (0.5, stockade_spare_votes) < 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} cannot tolerate another failure. Run `stockade doctor`."
      - alert: StockadeLatencyHigh
        expr: >-
          quantile by (group) (0.5, histogram_quantile(0.99, rate(stockade_save_latency_seconds_bucket[5m])) >= 0) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "p99 in group {{ $labels.group }} is {{ $value | humanizeDuration }}."
      - alert: StockadeLeaderChurn
        expr: quantile by (group) (0.5, changes(stockade_view[10m])) > 5
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} changes its leader repeatedly."
      - alert: StockadeMemberSanctioned
        expr: >-
          count by (group, member, state) (stockade_member_state{state=~"demoted|disconnected"})
          > on (group) group_left count by (group) (stockade_ready) / 3
        labels: { severity: warning }
        annotations:
          summary: "Member {{ $labels.member }} of group {{ $labels.group }} is {{ $labels.state }}."
      - alert: StockadeMemberRemoved
        expr: >-
          count by (group, member) (
            stockade_member_state{state="removed"}
            and ignoring (state) last_over_time(stockade_member_state{state!="removed"}[1h])
          ) > on (group) group_left count by (group) (stockade_ready) / 3
        labels: { severity: warning }
        annotations:
          summary: "Member {{ $labels.member }} of group {{ $labels.group }} was removed in the last hour."
      - alert: StockadeComplaintsOpen
        expr: >-
          count by (group, member, class) (stockade_member_complaints > 0)
          > on (group) group_left count by (group) (stockade_ready) / 3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Member {{ $labels.member }} of group {{ $labels.group }} has open {{ $labels.class }} complaints."
      - alert: StockadePeerFlooding
        expr: >-
          count by (group, peer) (
            rate(stockade_peer_quota_drops_total[1m]) + rate(stockade_peer_read_pauses_total[1m])
            + rate(stockade_peer_rejected_frames_total[1m]) > 5
          ) > on (group) group_left count by (group) (stockade_ready) / 3
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Member {{ $labels.peer }} of group {{ $labels.group }} exceeds its quota."
      - alert: StockadePeerWithholding
        expr: >-
          count by (group, peer) (
            rate(stockade_peer_stalled_requests_total[5m]) > rate(stockade_peer_requests_total[5m]) / 2
          ) > on (group) group_left count by (group) (stockade_ready) / 3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Requests to member {{ $labels.peer }} of group {{ $labels.group }} stall. Run `stockade doctor`."
      - alert: StockadePeerNotVoting
        expr: >-
          count by (group, peer) (stockade_peer_voting == 0)
          > on (group) group_left count by (group) (stockade_ready) / 3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Member {{ $labels.peer }} of group {{ $labels.group }} does not vote."

  - name: stockade-replica
    rules:
      - alert: StockadeReplicaDown
        expr: up{job="stockade"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: StockadeReplicaNotReady
        expr: stockade_ready == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} is catching up, draining or cut off."
      - alert: StockadeReplicaBusy
        expr: rate(stockade_refused_messages_total{code="busy"}[5m]) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} refuses messages as busy."
      - alert: StockadeDiskFillingUp
        expr: stockade_disk_time_until_full_seconds < 6 * 3600
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The disk of replica {{ $labels.replica }} of group {{ $labels.group }} is full in {{ $value | humanizeDuration }}."
      - alert: StockadeDiskFull
        expr: stockade_disk_space_low == 1
        labels: { severity: critical }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} is out of disk space."
      - alert: StockadeDamagedBlocks
        expr: stockade_damaged_blocks > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} has blocks that fail their checksum."
