# Prometheus alert rules for the scrape configuration in prometheus.yml. docs/operations.md has the procedures for members.
#
# A hostile replica controls its own series, and may export any number of them. Every rule therefore first reduces
# them to one per target. A claim about a group or another member needs more than a third of the group's targets,
# whether or not those answer, so at least one witness is honest.
groups:
  - name: stockade-group
    rules:
      - record: group:targets:third
        expr: count by (group) (up{job="stockade", group!=""}) / 3
      - alert: StockadeGroupStalled
        expr: >-
          group:targets:third unless count by (group) (group by (group, replica) (
            changes(stockade_height[1m]) > 0
          )) > on (group) group_left group:targets:third
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} finalizes no blocks, or its replicas are down. Run `stockade doctor`."
      - alert: StockadeGroupUnavailable
        expr: >-
          group:targets:third unless count by (group) (group by (group, replica) (
            stockade_ready == 1
          )) > on (group) group_left group:targets:third
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "At most a third of the replicas of group {{ $labels.group }} can save messages. Run `stockade doctor`."
      - alert: StockadeGroupNotReady
        expr: >-
          count by (group, cause) (group by (group, replica, cause) (
            stockade_unready == 1
          )) > on (group) group_left group:targets:third
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "More than a third of the replicas of group {{ $labels.group }} cannot save messages: {{ $labels.cause }}."
      - alert: StockadeNoSpareVotes
        expr: >-
          count by (group) (group by (group, replica) (
            stockade_spare_votes < 1
          )) > on (group) group_left group:targets:third
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} cannot tolerate another failure. Run `stockade doctor`."
      - alert: StockadeServicesDiverged
        expr: >-
          count by (group) (group by (group, replica) (
            stockade_disputed_snapshot_height
          )) > on (group) group_left group:targets:third
        labels: { severity: critical }
        annotations:
          summary: "The services of group {{ $labels.group }} disagree about a snapshot, so pruning has stopped."
      - alert: StockadeLeaderChurn
        expr: >-
          count by (group) (group by (group, replica) (
            changes(stockade_view[10m]) > 5
          )) > on (group) group_left group:targets:third
        labels: { severity: warning }
        annotations:
          summary: "Group {{ $labels.group }} changes its leader repeatedly."
      - alert: StockadeMemberSanctioned
        expr: >-
          count by (group, member, state) (group by (group, replica, member, state) (
            stockade_member_state{state=~"demoted|disconnected"}
          )) > on (group) group_left group:targets:third
        labels: { severity: warning }
        annotations:
          summary: "Member {{ $labels.member }} of group {{ $labels.group }} is {{ $labels.state }}."
      - alert: StockadeLaneLimited
        expr: >-
          count by (group, member) (group by (group, replica, member) (
            stockade_member_lane_limited == 1
          )) > on (group) group_left group:targets:third
        labels: { severity: warning }
        annotations:
          summary: "Member {{ $labels.member }} of group {{ $labels.group }} orders messages that the services do not admit."
      - alert: StockadeMemberRemoved
        expr: >-
          count by (group, member) (group by (group, replica, member) (
            stockade_member_state{state="removed"}
            and ignoring (state) last_over_time(stockade_member_state{state!="removed"}[1h])
          )) > on (group) group_left group:targets:third
        labels: { severity: warning }
        annotations:
          summary: "Member {{ $labels.member }} of group {{ $labels.group }} was removed in the last hour."
      - alert: StockadeComplaintsOpen
        expr: >-
          count by (group, member, class) (group by (group, replica, member, class) (
            stockade_member_complaints{class!="service"} > 0
          )) > on (group) group_left group:targets:third
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Member {{ $labels.member }} of group {{ $labels.group }} has open {{ $labels.class }} complaints."
      - alert: StockadePeerFlooding
        expr: >-
          count by (group, peer) (group by (group, replica, peer) (
            rate(stockade_peer_quota_drops_total[1m]) + rate(stockade_peer_read_pauses_total[1m])
            + rate(stockade_peer_rejected_frames_total[1m]) > 5
          )) > on (group) group_left group:targets:third
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Member {{ $labels.peer }} of group {{ $labels.group }} exceeds its quota."
      - alert: StockadePeerWithholding
        expr: >-
          count by (group, peer) (group by (group, replica, peer) (
            rate(stockade_peer_stalled_requests_total[5m]) > rate(stockade_peer_requests_total[5m]) / 2
          )) > on (group) group_left group:targets:third
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Requests to member {{ $labels.peer }} of group {{ $labels.group }} stall. Run `stockade doctor`."
      - alert: StockadePeerNotVoting
        expr: >-
          count by (group, peer) (group by (group, replica, peer) (
            stockade_peer_voting == 0
          )) > on (group) group_left group:targets:third
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Member {{ $labels.peer }} of group {{ $labels.group }} does not vote."

  - name: stockade-replica
    rules:
      - alert: StockadeTargetUnlabeled
        expr: up{job="stockade", group=""} or up{job="stockade", replica=""}
        labels: { severity: critical }
        annotations:
          summary: "Target {{ $labels.instance }} lacks the label group or replica, which the alerts need."
      - alert: StockadeReplicaDown
        expr: up{job="stockade"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} does not answer at {{ $labels.instance }}."
      - alert: StockadeReplicaNotReady
        expr: min by (group, replica) (stockade_ready) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} is not ready. Its status page names the cause."
      - alert: StockadeReplicaFaulty
        expr: >-
          max by (group, replica, cause) (
            stockade_unready{cause=~"sync_stalled|unresponsive|wrong_clock|service_unavailable|deduplication_full"}
          ) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} cannot save messages: {{ $labels.cause }}."
      - alert: StockadeReplicaBusy
        expr: max by (group, replica) (rate(stockade_refused_messages_total{code="busy"}[5m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} refuses messages as busy."
      - alert: StockadeLatencyHigh
        expr: >-
          histogram_quantile(0.99,
            sum by (group, replica, le) (rate(stockade_save_latency_seconds_bucket[5m]))
          ) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} has a p99 of {{ $value | humanizeDuration }}."
      - alert: StockadeHostTooSmall
        expr: max by (group, replica) (stockade_event_loop_running_ratio + stockade_event_loop_waiting_ratio) >= 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} lacks CPU time. Run `stockade doctor`."
      - alert: StockadeDiskFillingUp
        expr: min by (group, replica) (stockade_disk_time_until_full_seconds) < 6 * 3600
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} has a full disk in {{ $value | humanizeDuration }}."
      - alert: StockadeDiskFull
        expr: max by (group, replica) (stockade_disk_space_low) == 1
        labels: { severity: critical }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} is out of disk space."
      - alert: StockadeDamagedBlocks
        expr: max by (group, replica) (stockade_damaged_blocks) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} has blocks that fail their checksum."
      - alert: StockadeReplicaIncomplete
        expr: max by (group, replica) (stockade_missing_retained_blocks) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} lacks blocks that it should retain. Start a member that has them, or restore a backup."
      - alert: StockadeCertificateExpiring
        expr: min by (group, replica) (stockade_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of group {{ $labels.group }} has a TLS certificate that expires within 14 days. Replace it and send SIGHUP."

  - name: stockade-follower
    rules:
      - alert: StockadeFollowerDown
        expr: up{job="stockade-follower"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Follower {{ $labels.follower }} of group {{ $labels.group }} does not answer at {{ $labels.instance }}."
      - alert: StockadeFollowerNotReady
        expr: max by (group, follower, cause) (stockade_follower_unready{job="stockade-follower"}) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Follower {{ $labels.follower }} of group {{ $labels.group }} does not serve the current log: {{ $labels.cause }}."
      - alert: StockadeFollowerIncomplete
        expr: max by (group, follower) (stockade_follower_missing_retained_blocks{job="stockade-follower"} + stockade_follower_damaged_blocks) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Follower {{ $labels.follower }} of group {{ $labels.group }} has missing or damaged blocks. Give it an upstream that has them."
      - alert: StockadeFollowerUpstreamFailing
        expr: max by (group, follower) (increase(stockade_follower_upstream_failures_total{job="stockade-follower"}[10m])) > 5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Follower {{ $labels.follower }} of group {{ $labels.group }} keeps losing its upstream. Its status has the cause as follower.upstream_error."
      - alert: StockadeFollowerDiskFillingUp
        expr: min by (group, follower) (stockade_follower_disk_time_until_full_seconds{job="stockade-follower"}) < 6 * 3600
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Follower {{ $labels.follower }} of group {{ $labels.group }} has a full disk in {{ $value | humanizeDuration }}."
      - alert: StockadeFollowerDiskFull
        expr: max by (group, follower) (stockade_follower_disk_space_low{job="stockade-follower"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "Follower {{ $labels.follower }} of group {{ $labels.group }} is out of disk space, and misses the blocks that the members prune."
      - alert: StockadeFollowerCertificateExpiring
        expr: min by (group, follower) (stockade_follower_certificate_expiry_timestamp_seconds{job="stockade-follower"}) - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "Follower {{ $labels.follower }} of group {{ $labels.group }} has a TLS certificate that expires within 14 days. Replace it and restart the follower."
