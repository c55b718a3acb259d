# Each series is healthy for 10 minutes, and then shows its fault.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'quic_handoff_outgoing_handoffs_total{outcome="lost"}', values: 0x10 1x10 }
    alert_rule_test:
      - { alertname: QuicHandoffConnectionLost, eval_time: 10m }
      - alertname: QuicHandoffConnectionLost
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: critical, outcome: "lost" }
            exp_annotations: { summary: "A connection was lost in a handoff" }
  - interval: 1m
    input_series:
      - { series: 'quic_handoff_freeze_seconds_count', values: 0+5x21 }
      - { series: 'quic_handoff_freeze_seconds_bucket{le="0.3"}', values: 0+5x10 54+5x10 }
    alert_rule_test:
      - { alertname: QuicHandoffLongFreeze, eval_time: 10m }
      - alertname: QuicHandoffLongFreeze
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "A freeze lasted over 300 ms" }
  - interval: 1m
    input_series:
      - { series: 'quic_handoff_dropped_packets_total{reason="receive_buffer"}', values: 0x10 1+1x10 }
    alert_rule_test:
      - { alertname: QuicHandoffKernelDrops, eval_time: 10m }
      - alertname: QuicHandoffKernelDrops
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, reason: "receive_buffer" }
            exp_annotations: { summary: "The kernel drops packets for lack of buffer space" }
  - interval: 1m
    input_series:
      - { series: 'quic_handoff_connector_certificate_expiry_timestamp_seconds', values: 1210400x21 }
    alert_rule_test:
      - { alertname: QuicHandoffCertificateExpiry, eval_time: 10m }
      - alertname: QuicHandoffCertificateExpiry
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "A certificate expires within 14 days" }
  - interval: 1m
    input_series:
      - { series: 'quic_handoff_failed_reloads_total', values: 0x10 1x10 }
    alert_rule_test:
      - { alertname: QuicHandoffReloadFailed, eval_time: 10m }
      - alertname: QuicHandoffReloadFailed
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "A reload failed" }
  - interval: 1m
    input_series:
      - { series: 'quic_handoff_application_connector_unreachable_workers{connector="default"}', values: 0x10 2x10 }
    alert_rule_test:
      - { alertname: QuicHandoffConnectorUnreachable, eval_time: 10m }
      - alertname: QuicHandoffConnectorUnreachable
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: critical, connector: "default" }
            exp_annotations: { summary: "A node lacks a working link to a connector" }
  - interval: 1m
    input_series:
      - { series: 'quic_handoff_application_callbacks_total{result="failed"}', values: 0x10 1+1x10 }
    alert_rule_test:
      - { alertname: QuicHandoffCallbackFailing, eval_time: 10m }
      - alertname: QuicHandoffCallbackFailing
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: critical, result: "failed" }
            exp_annotations: { summary: "The authorization callback fails" }
  - interval: 1m
    input_series:
      - { series: 'quic_handoff_application_closed_connections_total{code="0x4705"}', values: 0x10 6x10 }
      - { series: 'quic_handoff_application_closed_connections_total{code="0x4701"}', values: 0+9x21 }
    alert_rule_test:
      - { alertname: QuicHandoffSessionsLost, eval_time: 10m }
      - alertname: QuicHandoffSessionsLost
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: critical, code: "0x4705" }
            exp_annotations: { summary: "Clients were closed because their connector failed or restarted" }
  - interval: 1m
    input_series:
      - { series: 'quic_handoff_application_dropped_datagrams_total{reason="too_long"}', values: 0x10 600+600x10 }
      - { series: 'quic_handoff_application_dropped_datagrams_total{reason="no_session"}', values: 0+600x21 }
    alert_rule_test:
      - { alertname: QuicHandoffNodeDropsDatagrams, eval_time: 10m }
      - alertname: QuicHandoffNodeDropsDatagrams
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, reason: "too_long" }
            exp_annotations: { summary: "A node drops more than one of the gateway's datagrams a second" }
  - interval: 1m
    input_series:
      - { series: 'quic_handoff_connector_dropped_datagrams_total{reason="backend_overflow"}', values: 0x10 600+600x10 }
    alert_rule_test:
      - { alertname: QuicHandoffConnectorDropsDatagrams, eval_time: 10m }
      - alertname: QuicHandoffConnectorDropsDatagrams
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning, reason: "backend_overflow" }
            exp_annotations: { summary: "A connector drops more than one datagram a second" }
  - interval: 1m
    input_series:
      - { series: 'quic_handoff_connector_backend_sockets', values: 900x10 901x10 }
      - { series: 'quic_handoff_connector_backend_socket_limit', values: 1000x21 }
    alert_rule_test:
      - { alertname: QuicHandoffConnectorNearDescriptorLimit, eval_time: 10m }
      - alertname: QuicHandoffConnectorNearDescriptorLimit
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "A connector uses over 90% of its descriptors" }
  - interval: 1m
    input_series:
      - { series: 'quic_handoff_connector_socket_failures_total{reason="connect"}', values: 0x10 1+1x10 }
    alert_rule_test:
      - { alertname: QuicHandoffBackendSocketsFail, eval_time: 10m }
      - alertname: QuicHandoffBackendSocketsFail
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: critical, reason: "connect" }
            exp_annotations: { summary: "A connector cannot open sockets to its backend" }
  - interval: 1m
    input_series:
      - { series: 'quic_handoff_connector_failed_handovers_total', values: 0x10 1x10 }
    alert_rule_test:
      - { alertname: QuicHandoffConnectorHandoverFailed, eval_time: 10m }
      - alertname: QuicHandoffConnectorHandoverFailed
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "An upgrade of a connector failed, and the old process still serves" }
  - interval: 1m
    input_series:
      - { series: 'quic_handoff_lacks_router', values: 0x10 1x10 }
      - { series: 'quic_handoff_has_drain_capacity', values: 1x10 0x10 }
      - { series: 'quic_handoff_registry_has_quorum', values: 1x10 0x10 }
    alert_rule_test:
      - { alertname: QuicHandoffNoRouter, eval_time: 10m }
      - { alertname: QuicHandoffNoQuorum, eval_time: 10m }
      - alertname: QuicHandoffNoRouter
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No router is live, and clients need one" }
      - { alertname: QuicHandoffNoDrainCapacity, eval_time: 12m }
      - alertname: QuicHandoffNoDrainCapacity
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "A node could not be drained; drain --dry-run says why" }
      - alertname: QuicHandoffNoQuorum
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "The registry has no quorum, so no silent node is evicted" }
