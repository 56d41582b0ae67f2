# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: an outage that starts after 285 s is critical within 150 s
    interval: 15s
    input_series:
      - { series: 'up{job="stockade",group="g",replica="0"}', values: 1x40 }
      - { series: 'up{job="stockade",group="g",replica="1"}', values: 1x40 }
      - { series: 'stockade_height{group="g",replica="0"}', values: 7+1x19 26x20 }
      - { series: 'stockade_height{group="g",replica="1"}', values: 7+1x19 26x20 }
      - { series: 'stockade_ready{group="g",replica="0"}', values: 1x19 0x20 }
      - { series: 'stockade_ready{group="g",replica="1"}', values: 1x19 0x20 }
      - { series: 'stockade_unready{group="g",replica="0",cause="no_quorum"}', values: 0x19 1x20 }
      - { series: 'stockade_unready{group="g",replica="1",cause="no_quorum"}', values: 0x19 1x20 }
    alert_rule_test:
      - eval_time: 435s
        alertname: StockadeGroupStalled
        exp_alerts:
          - exp_labels: { severity: critical, group: "g" }
            exp_annotations: { summary: "Group g finalizes no blocks, or its replicas are down. Run `stockade doctor`." }
      - eval_time: 435s
        alertname: StockadeGroupUnavailable
        exp_alerts:
          - exp_labels: { severity: critical, group: "g" }
            exp_annotations: { summary: "At most a third of the replicas of group g can save messages. Run `stockade doctor`." }
      - eval_time: 435s
        alertname: StockadeGroupNotReady
        exp_alerts:
          - exp_labels: { severity: critical, group: "g", cause: "no_quorum" }
            exp_annotations: { summary: "More than a third of the replicas of group g cannot save messages: no_quorum." }
  - name: a group whose replicas are all stopped is critical
    interval: 15s
    input_series:
      - { series: 'up{job="stockade",group="g",replica="0"}', values: 0x60 }
      - { series: 'up{job="stockade",group="g",replica="1"}', values: 0x60 }
      - { series: 'up{job="stockade",group="g",replica="2"}', values: 0x60 }
      - { series: 'up{job="stockade",group="g",replica="3"}', values: 0x60 }
    alert_rule_test:
      - eval_time: 10m
        alertname: StockadeGroupStalled
        exp_alerts:
          - exp_labels: { severity: critical, group: "g" }
            exp_annotations: { summary: "Group g finalizes no blocks, or its replicas are down. Run `stockade doctor`." }
      - eval_time: 10m
        alertname: StockadeGroupUnavailable
        exp_alerts:
          - exp_labels: { severity: critical, group: "g" }
            exp_annotations: { summary: "At most a third of the replicas of group g can save messages. Run `stockade doctor`." }
  - name: a replica with extra series cannot hide an outage
    interval: 15s
    input_series:
      - { series: 'up{job="stockade",group="g",replica="0"}', values: 1x60 }
      - { series: 'up{job="stockade",group="g",replica="1"}', values: 1x60 }
      - { series: 'up{job="stockade",group="g",replica="2"}', values: 1x60 }
      - { series: 'up{job="stockade",group="g",replica="3"}', values: 1x60 }
      - { series: 'stockade_height{group="g",replica="0"}', values: 7x60 }
      - { series: 'stockade_height{group="g",replica="1"}', values: 7x60 }
      - { series: 'stockade_height{group="g",replica="2"}', values: 7x60 }
      - { series: 'stockade_height{group="g",replica="3",severity="a"}', values: 7+100x60 }
      - { series: 'stockade_height{group="g",replica="3",severity="b"}', values: 7+100x60 }
      - { series: 'stockade_height{group="g",replica="3",severity="c"}', values: 7+100x60 }
      - { series: 'stockade_ready{group="g",replica="0"}', values: 0x60 }
      - { series: 'stockade_ready{group="g",replica="1"}', values: 0x60 }
      - { series: 'stockade_ready{group="g",replica="2"}', values: 0x60 }
      - { series: 'stockade_ready{group="g",replica="3",severity="a"}', values: 1x60 }
      - { series: 'stockade_ready{group="g",replica="3",severity="b"}', values: 1x60 }
      - { series: 'stockade_ready{group="g",replica="3",severity="c"}', values: 1x60 }
      - { series: 'stockade_unready{group="g",replica="0",cause="disk_full"}', values: 1x60 }
      - { series: 'stockade_unready{group="g",replica="1",cause="disk_full"}', values: 1x60 }
      - { series: 'stockade_unready{group="g",replica="2",cause="disk_full"}', values: 1x60 }
      - { series: 'stockade_disk_space_low{group="g",replica="0"}', values: 1x60 }
      - { series: 'stockade_disk_space_low{group="g",replica="3",severity="a"}', values: 1x60 }
      - { series: 'stockade_disk_space_low{group="g",replica="3",severity="b"}', values: 1x60 }
      - { series: 'stockade_disk_space_low{group="g",replica="3",severity="c"}', values: 1x60 }
    alert_rule_test:
      - eval_time: 10m
        alertname: StockadeGroupStalled
        exp_alerts:
          - exp_labels: { severity: critical, group: "g" }
            exp_annotations: { summary: "Group g finalizes no blocks, or its replicas are down. Run `stockade doctor`." }
      - eval_time: 10m
        alertname: StockadeGroupUnavailable
        exp_alerts:
          - exp_labels: { severity: critical, group: "g" }
            exp_annotations: { summary: "At most a third of the replicas of group g can save messages. Run `stockade doctor`." }
      - eval_time: 10m
        alertname: StockadeGroupNotReady
        exp_alerts:
          - exp_labels: { severity: critical, group: "g", cause: "disk_full" }
            exp_annotations: { summary: "More than a third of the replicas of group g cannot save messages: disk_full." }
      - eval_time: 10m
        alertname: StockadeDiskFull
        exp_alerts:
          - exp_labels: { severity: critical, group: "g", replica: "0" }
            exp_annotations: { summary: "Replica 0 of group g is out of disk space." }
          - exp_labels: { severity: critical, group: "g", replica: "3" }
            exp_annotations: { summary: "Replica 3 of group g is out of disk space." }
  - name: a replica with extra series cannot forge an outage or frame a peer
    interval: 15s
    input_series:
      - { series: 'up{job="stockade",group="g",replica="0"}', values: 1x60 }
      - { series: 'up{job="stockade",group="g",replica="1"}', values: 1x60 }
      - { series: 'up{job="stockade",group="g",replica="2"}', values: 1x60 }
      - { series: 'up{job="stockade",group="g",replica="3"}', values: 1x60 }
      - { series: 'stockade_height{group="g",replica="0"}', values: 7+1x60 }
      - { series: 'stockade_height{group="g",replica="1"}', values: 7+1x60 }
      - { series: 'stockade_height{group="g",replica="2"}', values: 7+1x60 }
      - { series: 'stockade_height{group="g",replica="3",severity="a"}', values: 7x60 }
      - { series: 'stockade_height{group="g",replica="3",severity="b"}', values: 7x60 }
      - { series: 'stockade_height{group="g",replica="3",severity="c"}', values: 7x60 }
      - { series: 'stockade_ready{group="g",replica="0"}', values: 1x60 }
      - { series: 'stockade_ready{group="g",replica="1"}', values: 1x60 }
      - { series: 'stockade_ready{group="g",replica="2"}', values: 1x60 }
      - { series: 'stockade_unready{group="g",replica="3",cause="no_quorum",severity="a"}', values: 1x60 }
      - { series: 'stockade_unready{group="g",replica="3",cause="no_quorum",severity="b"}', values: 1x60 }
      - { series: 'stockade_unready{group="g",replica="3",cause="no_quorum",severity="c"}', values: 1x60 }
      - { series: 'stockade_peer_voting{group="g",replica="3",peer="0",severity="a"}', values: 0x60 }
      - { series: 'stockade_peer_voting{group="g",replica="3",peer="0",severity="b"}', values: 0x60 }
      - { series: 'stockade_peer_voting{group="g",replica="3",peer="0",severity="c"}', values: 0x60 }
      - { series: 'stockade_peer_voting{group="g",replica="0",peer="3"}', values: 0x60 }
      - { series: 'stockade_peer_voting{group="g",replica="1",peer="3"}', values: 0x60 }
      - { series: 'stockade_member_state{group="g",replica="0",member="3",state="active"}', values: 1x20 stale }
      - { series: 'stockade_member_state{group="g",replica="1",member="3",state="active"}', values: 1x20 stale }
      - { series: 'stockade_member_state{group="g",replica="0",member="3",state="removed"}', values: _x21 1x400 }
      - { series: 'stockade_member_state{group="g",replica="1",member="3",state="removed"}', values: _x21 1x400 }
    alert_rule_test:
      - eval_time: 10m
        alertname: StockadeGroupStalled
      - eval_time: 10m
        alertname: StockadeGroupUnavailable
      - eval_time: 10m
        alertname: StockadeGroupNotReady
      - eval_time: 10m
        alertname: StockadePeerNotVoting
        exp_alerts:
          - exp_labels: { severity: warning, group: "g", peer: "3" }
            exp_annotations: { summary: "Member 3 of group g does not vote." }
      - eval_time: 10m
        alertname: StockadeMemberRemoved
        exp_alerts:
          - exp_labels: { severity: warning, group: "g", member: "3" }
            exp_annotations: { summary: "Member 3 of group g was removed in the last hour." }
  - name: faults of single replicas name their cause
    interval: 15s
    input_series:
      - { series: 'up{job="stockade",group="g",replica="0"}', values: 1x60 }
      - { series: 'up{job="stockade",group="g",replica="1"}', values: 1x60 }
      - { series: 'up{job="stockade",group="g",replica="2"}', values: 1x60 }
      - { series: 'up{job="stockade",group="g",replica="3"}', values: 1x60 }
      - { series: 'stockade_unready{group="g",replica="1",cause="sync_stalled"}', values: 1x60 }
      - { series: 'stockade_unready{group="g",replica="2",cause="draining"}', values: 1x60 }
      - { series: 'stockade_certificate_expiry_timestamp_seconds{group="g",replica="0"}', values: 86400x60 }
      - { series: 'stockade_certificate_expiry_timestamp_seconds{group="g",replica="1"}', values: 8640000x60 }
    alert_rule_test:
      - eval_time: 10m
        alertname: StockadeReplicaFaulty
        exp_alerts:
          - exp_labels: { severity: warning, group: "g", replica: "1", cause: "sync_stalled" }
            exp_annotations: { summary: "Replica 1 of group g cannot save messages: sync_stalled." }
      - eval_time: 10m
        alertname: StockadeCertificateExpiring
        exp_alerts:
          - exp_labels: { severity: warning, group: "g", replica: "0" }
            exp_annotations: { summary: "Replica 0 of group g has a TLS certificate that expires within 14 days. Replace it and send SIGHUP." }
  - name: a limited lane needs more than a third of the targets, and a small host only its own
    interval: 15s
    input_series:
      - { series: 'up{job="stockade",group="g",replica="0"}', values: 1x60 }
      - { series: 'up{job="stockade",group="g",replica="1"}', values: 1x60 }
      - { series: 'up{job="stockade",group="g",replica="2"}', values: 1x60 }
      - { series: 'up{job="stockade",group="g",replica="3"}', values: 1x60 }
      - { series: 'stockade_member_lane_limited{group="g",replica="0",member="3"}', values: 1x60 }
      - { series: 'stockade_member_lane_limited{group="g",replica="1",member="3"}', values: 1x60 }
      - { series: 'stockade_member_lane_limited{group="g",replica="1",member="0"}', values: 0x60 }
      - { series: 'stockade_member_lane_limited{group="g",replica="3",member="0"}', values: 1x60 }
      - { series: 'stockade_event_loop_running_ratio{group="g",replica="1"}', values: 0.3x60 }
      - { series: 'stockade_event_loop_waiting_ratio{group="g",replica="1"}', values: 0.6x60 }
      - { series: 'stockade_event_loop_running_ratio{group="g",replica="2"}', values: 0.3x60 }
      - { series: 'stockade_event_loop_waiting_ratio{group="g",replica="2"}', values: 0.1x60 }
    alert_rule_test:
      - eval_time: 10m
        alertname: StockadeLaneLimited
        exp_alerts:
          - exp_labels: { severity: warning, group: "g", member: "3" }
            exp_annotations: { summary: "Member 3 of group g orders messages that the services do not admit." }
      - eval_time: 10m
        alertname: StockadeHostTooSmall
        exp_alerts:
          - exp_labels: { severity: warning, group: "g", replica: "1" }
            exp_annotations: { summary: "Replica 1 of group g lacks CPU time. Run `stockade doctor`." }
  - name: a lasting gap in a member's log is reported
    interval: 15s
    input_series:
      - { series: 'stockade_missing_retained_blocks{job="stockade",group="g",replica="0"}', values: 1941x200 }
      - { series: 'stockade_missing_retained_blocks{job="stockade",group="g",replica="1"}', values: 9x40 0x160 }
    alert_rule_test:
      - eval_time: 45m
        alertname: StockadeReplicaIncomplete
        exp_alerts:
          - exp_labels: { severity: warning, group: "g", replica: "0" }
            exp_annotations: { summary: "Replica 0 of group g lacks blocks that it should retain. Start a member that has them, or restore a backup." }
  - name: each follower's alerts need only its own target, and a member cannot raise them
    interval: 15s
    input_series:
      - { series: 'up{job="stockade-follower",group="g",follower="a",instance="h:1"}', values: 0x200 }
      - { series: 'up{job="stockade-follower",group="g",follower="b"}', values: 1x200 }
      - { series: 'stockade_follower_unready{job="stockade-follower",group="g",follower="b",cause="no_quorum"}', values: 1x200 }
      - { series: 'stockade_follower_unready{job="stockade-follower",group="g",follower="b",cause="disk_full"}', values: 0x200 }
      - { series: 'stockade_follower_unready{job="stockade",group="g",replica="3",follower="c",cause="no_quorum"}', values: 1x200 }
      - { series: 'stockade_follower_missing_retained_blocks{job="stockade-follower",group="g",follower="b"}', values: 9x200 }
      - { series: 'stockade_follower_damaged_blocks{job="stockade-follower",group="g",follower="b"}', values: 0x200 }
      - { series: 'stockade_follower_upstream_failures_total{job="stockade-follower",group="g",follower="b"}', values: 0+1x200 }
      - { series: 'stockade_follower_disk_time_until_full_seconds{job="stockade-follower",group="g",follower="b"}', values: 60x200 }
      - { series: 'stockade_follower_disk_space_low{job="stockade-follower",group="g",follower="b"}', values: 1x200 }
      - { series: 'stockade_follower_certificate_expiry_timestamp_seconds{job="stockade-follower",group="g",follower="b"}', values: 86400x200 }
    alert_rule_test:
      - eval_time: 45m
        alertname: StockadeFollowerDown
        exp_alerts:
          - exp_labels: { severity: warning, group: "g", follower: "a", job: "stockade-follower", instance: "h:1" }
            exp_annotations: { summary: "Follower a of group g does not answer at h:1." }
      - eval_time: 45m
        alertname: StockadeFollowerNotReady
        exp_alerts:
          - exp_labels: { severity: warning, group: "g", follower: "b", cause: "no_quorum" }
            exp_annotations: { summary: "Follower b of group g does not serve the current log: no_quorum." }
      - eval_time: 45m
        alertname: StockadeFollowerIncomplete
        exp_alerts:
          - exp_labels: { severity: warning, group: "g", follower: "b" }
            exp_annotations: { summary: "Follower b of group g has missing or damaged blocks. Give it an upstream that has them." }
      - eval_time: 45m
        alertname: StockadeFollowerUpstreamFailing
        exp_alerts:
          - exp_labels: { severity: warning, group: "g", follower: "b" }
            exp_annotations: { summary: "Follower b of group g keeps losing its upstream. Its status has the cause as follower.upstream_error." }
      - eval_time: 45m
        alertname: StockadeFollowerDiskFillingUp
        exp_alerts:
          - exp_labels: { severity: warning, group: "g", follower: "b" }
            exp_annotations: { summary: "Follower b of group g has a full disk in 1m 0s." }
      - eval_time: 45m
        alertname: StockadeFollowerDiskFull
        exp_alerts:
          - exp_labels: { severity: critical, group: "g", follower: "b" }
            exp_annotations: { summary: "Follower b of group g is out of disk space, and misses the blocks that the members prune." }
      - eval_time: 45m
        alertname: StockadeFollowerCertificateExpiring
        exp_alerts:
          - exp_labels: { severity: warning, group: "g", follower: "b" }
            exp_annotations: { summary: "Follower b of group g has a TLS certificate that expires within 14 days. Replace it and restart the follower." }
