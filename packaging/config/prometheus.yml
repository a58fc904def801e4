# Replace the host names. `driftless certificates create --metrics-only` writes the three TLS files.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - /usr/share/driftless/alerts.yml
scrape_configs:
  - job_name: driftless
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/driftless/ca.crt
      cert_file: /etc/prometheus/driftless/metrics.crt
      key_file: /etc/prometheus/driftless/metrics.key
    static_configs:
      # The --metrics-listen address of every controller, gateway and node.
      - targets: ["ctl0:7721", "search0:7702", "store0:7711"]
