# A test runs the arguments and the probes with these capabilities. None applies the file to a cluster.
#
# A node's server ID and certificate belong to its machine, so each machine holds its own node-ID
# directory from `quic-handoff init --metrics-port 9100` in /etc/quic-handoff.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: quic-handoff-node
spec:
  selector:
    matchLabels:
      app.kubernetes.io/name: quic-handoff-node
  # SIGTERM drains a node, so a rolling update loses no connection that its peers have room for.
  updateStrategy:
    type: RollingUpdate
    rollingUpdate:
      maxUnavailable: 1
  minReadySeconds: 5
  template:
    metadata:
      labels:
        app.kubernetes.io/name: quic-handoff-node
    spec:
      nodeSelector:
        quic-handoff/role: node
      # Nodes reply from the service address and reach each other by their machines' addresses.
      hostNetwork: true
      # Seeds, connectors and the callback may be names in the cluster.
      dnsPolicy: ClusterFirstWithHostNet
      # This must be longer than drain.timeout.
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      containers:
        - name: node
          image: quic-handoff:0.1.1
          args: [node, --config, /etc/quic-handoff/node.toml, --log-format, json]
          env:
            - { name: STATE_DIRECTORY, value: /var/lib/quic-handoff-node }
          # Kubernetes grants an added capability only to root, and port 443 needs the first. The keys
          # belong to the machine's user quic-handoff, so root needs the second to read them.
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
              add: [NET_BIND_SERVICE, DAC_READ_SEARCH]
          # httpGet would use the machine's primary address, which metrics_address need not be.
          readinessProbe:
            exec:
              command: [quic-handoff, health, ready, --config, /etc/quic-handoff/node.toml]
            periodSeconds: 1
          # A restart loses the node's connections, so one slow answer must not cause it.
          livenessProbe:
            exec:
              command: [quic-handoff, health, live, --config, /etc/quic-handoff/node.toml]
            timeoutSeconds: 5
            failureThreshold: 6
          volumeMounts:
            - { name: config, mountPath: /etc/quic-handoff, readOnly: true }
            - { name: state, mountPath: /var/lib/quic-handoff-node }
      volumes:
        - name: config
          hostPath: { path: /etc/quic-handoff, type: Directory }
        - name: state
          hostPath: { path: /var/lib/quic-handoff-daemonset, type: DirectoryOrCreate }
