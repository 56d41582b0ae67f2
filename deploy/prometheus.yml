# A Prometheus configuration for replicas that may be hostile. Each file in targets/ is a list of entries such as
#   {"targets": ["10.0.0.1:7000"], "labels": {"group": "payments", "replica": "0"}}
# List every member of a group. The alerts trust only these labels, which a target cannot override.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: stockade
    file_sd_configs:
      - files: ["targets/*.json"]
    # For an API with TLS, set `scheme: https` and a `tls_config` with a certificate of the role `monitor`.
    honor_timestamps: false
    follow_redirects: false
    # A replica in a group of 128 members has about 2,200 series.
    sample_limit: 5000
    body_size_limit: 2MB
    label_limit: 12
    label_value_length_limit: 256
    metric_relabel_configs:
      # A target could otherwise export `up`, `ALERTS` or the result of a recording rule.
      - { action: keep, source_labels: [__name__], regex: "(stockade|process)_[a-z0-9_]+" }
      - { action: labeldrop, regex: "exported_.*" }
  # Each entry of targets/followers/ has the labels group and follower. No rule about a group counts these targets.
  - job_name: stockade-follower
    file_sd_configs:
      - files: ["targets/followers/*.json"]
    # For an API with TLS, set the same two keys.
    honor_timestamps: false
    follow_redirects: false
    sample_limit: 200
    body_size_limit: 100KB
    label_limit: 12
    label_value_length_limit: 256
    metric_relabel_configs:
      - { action: keep, source_labels: [__name__], regex: "(stockade_follower|process)_[a-z0-9_]+" }
      - { action: labeldrop, regex: "exported_.*" }
