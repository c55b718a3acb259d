# Prometheus alerting rules for nodes and connectors. Test: promtool test rules alerts-test.yml
groups:
  - name: quic-handoff
    rules:
      - alert: QuicHandoffConnectionLost
        expr: 'increase(quic_handoff_outgoing_handoffs_total{outcome="lost"}[10m]) > 0'
        labels: { severity: critical }
        annotations: { summary: "A connection was lost in a handoff" }
      - alert: QuicHandoffLongFreeze
        expr: 'increase(quic_handoff_freeze_seconds_count[10m]) > ignoring(le) increase(quic_handoff_freeze_seconds_bucket{le="0.3"}[10m])'
        labels: { severity: warning }
        annotations: { summary: "A freeze lasted over 300 ms" }
      - alert: QuicHandoffKernelDrops
        expr: 'rate(quic_handoff_dropped_packets_total{reason="receive_buffer"}[5m]) > 0'
        labels: { severity: warning }
        annotations: { summary: "The kernel drops packets for lack of buffer space" }
      - alert: QuicHandoffNodeSilent
        expr: 'quic_handoff_silent_nodes > 0'
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "A node is silent; status --site names it" }
      - alert: QuicHandoffNoRouter
        expr: 'quic_handoff_lacks_router == 1'
        for: 10s
        labels: { severity: critical }
        annotations: { summary: "No router is live, and clients need one" }
      - alert: QuicHandoffNoQuorum
        expr: 'quic_handoff_registry_has_quorum == 0'
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "The registry has no quorum, so no silent node is evicted" }
      - alert: QuicHandoffNoDrainCapacity
        expr: 'quic_handoff_has_drain_capacity == 0'
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "A node could not be drained; drain --dry-run says why" }
      - alert: QuicHandoffCertificateExpiry
        expr: '{__name__=~"quic_handoff_(connector_)?certificate_expiry_timestamp_seconds"} - time() < 14 * 86400'
        labels: { severity: warning }
        annotations: { summary: "A certificate expires within 14 days" }
      - alert: QuicHandoffReloadFailed
        expr: 'increase(quic_handoff_failed_reloads_total[10m]) > 0'
        labels: { severity: warning }
        annotations: { summary: "A reload failed" }
      - alert: QuicHandoffConnectorUnreachable
        expr: 'quic_handoff_application_connector_unreachable_workers > 0'
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "A node lacks a working link to a connector" }
      - alert: QuicHandoffCallbackFailing
        expr: 'increase(quic_handoff_application_callbacks_total{result="failed"}[5m]) > 0'
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "The authorization callback fails" }
      - alert: QuicHandoffSessionsLost
        expr: 'increase(quic_handoff_application_closed_connections_total{code=~"0x4704|0x4705"}[10m]) > 0'
        labels: { severity: critical }
        annotations: { summary: "Clients were closed because their connector failed or restarted" }
      - alert: QuicHandoffNodeDropsDatagrams
        expr: 'rate(quic_handoff_application_dropped_datagrams_total{reason!="no_session"}[5m]) > 1'
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "A node drops more than one of the gateway's datagrams a second" }
      - alert: QuicHandoffConnectorDropsDatagrams
        expr: 'rate(quic_handoff_connector_dropped_datagrams_total{reason!="no_session"}[5m]) > 1'
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "A connector drops more than one datagram a second" }
      - alert: QuicHandoffConnectorNearDescriptorLimit
        expr: 'quic_handoff_connector_backend_sockets > 0.9 * quic_handoff_connector_backend_socket_limit'
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "A connector uses over 90% of its descriptors" }
      - alert: QuicHandoffBackendSocketsFail
        expr: 'increase(quic_handoff_connector_socket_failures_total[5m]) > 0'
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "A connector cannot open sockets to its backend" }
      - alert: QuicHandoffConnectorHandoverFailed
        expr: 'increase(quic_handoff_connector_failed_handovers_total[10m]) > 0'
        labels: { severity: warning }
        annotations: { summary: "An upgrade of a connector failed, and the old process still serves" }
