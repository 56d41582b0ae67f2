# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: one replica can neither frame a peer nor hide a stall
    interval: 15s
    input_series:
      - { series: 'stockade_ready{group="g",replica="0"}', values: 1x60 }
      - { series: 'stockade_ready{group="g",replica="1"}', values: 1x60 }
      - { series: 'stockade_ready{group="g",replica="2"}', values: 1x60 }
      - { series: 'stockade_ready{group="g",replica="3"}', values: 1x60 }
      - { series: 'stockade_height{group="g",replica="0"}', values: 7x60 }
      - { series: 'stockade_height{group="g",replica="1"}', values: 7x60 }
      - { series: 'stockade_height{group="g",replica="2"}', values: 7x60 }
      - { series: 'stockade_height{group="g",replica="3"}', values: 7+100x60 }
      - { series: 'stockade_peer_voting{group="g",replica="3",peer="0"}', values: 0x60 }
      - { series: 'stockade_peer_voting{group="g",replica="0",peer="3"}', values: 0x60 }
      - { series: 'stockade_peer_voting{group="g",replica="1",peer="3"}', values: 0x60 }
      - { series: 'stockade_member_state{group="g",replica="0",member="3",state="active"}', values: 1x20 stale }
      - { series: 'stockade_member_state{group="g",replica="1",member="3",state="active"}', values: 1x20 stale }
      - { series: 'stockade_member_state{group="g",replica="0",member="3",state="removed"}', values: _x21 1x400 }
      - { series: 'stockade_member_state{group="g",replica="1",member="3",state="removed"}', values: _x21 1x400 }
    alert_rule_test:
      - eval_time: 10m
        alertname: StockadeGroupStalled
        exp_alerts:
          - exp_labels: { severity: critical, group: g }
            exp_annotations: { summary: "Group g finalizes no blocks. Run `stockade doctor`." }
      - eval_time: 10m
        alertname: StockadePeerNotVoting
        exp_alerts:
          - exp_labels: { severity: warning, group: g, peer: "3" }
            exp_annotations: { summary: "Member 3 of group g does not vote." }
      - eval_time: 10m
        alertname: StockadeMemberRemoved
        exp_alerts:
          - exp_labels: { severity: warning, group: g, member: "3" }
            exp_annotations: { summary: "Member 3 of group g was removed in the last hour." }
