# One node on each machine with the label quic-handoff/role=node. Set `replicas` to their number.
#
# It is a Deployment because `kubectl drain` skips the pods of a DaemonSet. The eviction sends SIGTERM,
# and `kubectl drain` returns once the node has handed its connections off and exited.
#
# A node's server ID and keys belong to its machine, in /etc/quic-handoff. The site's first nodes get
# theirs from `quic-handoff init --metrics-port 9100`. Any other machine joins with the token in a Secret:
#
#     quic-handoff token create --config site/admin.toml --ttl 1day --uses 20 |
#         kubectl create secret generic quic-handoff-join --from-file=token=/dev/stdin
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: quic-handoff-node
spec:
  # A second machine's drain waits until the first has a ready node again.
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: quic-handoff-node
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: quic-handoff-node
spec:
  replicas: 3
  selector:
    matchLabels:
      app.kubernetes.io/name: quic-handoff-node
  # SIGTERM drains a node, so a rolling update loses no connection that its peers have room for.
  strategy:
    type: RollingUpdate
    rollingUpdate:
      maxSurge: 0
      maxUnavailable: 1
  minReadySeconds: 5
  template:
    metadata:
      labels:
        app.kubernetes.io/name: quic-handoff-node
    spec:
      nodeSelector:
        quic-handoff/role: node
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: quic-handoff-node
      # A node serves on while its machine cannot reach the control plane.
      tolerations:
        - { key: node.kubernetes.io/not-ready, operator: Exists, effect: NoExecute }
        - { key: node.kubernetes.io/unreachable, operator: Exists, effect: NoExecute }
      # Under memory pressure the kubelet does not evict such a pod, and the kernel kills it last.
      priorityClassName: system-node-critical
      # Nodes reply from the service address and reach each other by their machines' addresses.
      hostNetwork: true
      # Seeds, connectors and the callback may be names in the cluster.
      dnsPolicy: ClusterFirstWithHostNet
      # This must exceed drain.timeout and drain.balancer_timeout.
      terminationGracePeriodSeconds: 150
      automountServiceAccountToken: false
      initContainers:
        # Linux caps a socket's buffers at about 200 kB by default, which a pause of 100 ms overflows.
        - name: raise-buffer-limits
          image: quic-handoff:0.2.0
          command:
            - sh
            - -ec
            - for file in /proc/sys/net/core/[rw]mem_max; do [ "$(cat $file)" -ge 16777216 ] || echo 16777216 >$file; done
          securityContext: { runAsUser: 0, privileged: true }
        # It changes nothing, and needs no token, on a machine that has joined.
        - name: join
          image: quic-handoff:0.2.0
          args: [join, --token-file, /run/quic-handoff-join/token, --dir, /etc/quic-handoff]
          # The directory may belong to the machine's user quic-handoff.
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
              add: [CHOWN, DAC_OVERRIDE]
          volumeMounts:
            - { name: config, mountPath: /etc/quic-handoff }
            - { name: token, mountPath: /run/quic-handoff-join, readOnly: true }
      containers:
        - name: node
          image: quic-handoff:0.2.0
          args: [node, --config, /etc/quic-handoff/node.toml, --log-format, json]
          env:
            - { name: STATE_DIRECTORY, value: /var/lib/quic-handoff-node }
            # After a crash, the next process then resets the clients even while another node is silent.
            - { name: RUNTIME_DIRECTORY, value: /run/quic-handoff-node }
          # Request a core for each worker. A limit would throttle or kill the node, with all its clients.
          resources:
            requests: { cpu: "4", memory: 2Gi }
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
            - { name: runtime, mountPath: /run/quic-handoff-node }
      volumes:
        - name: runtime
          emptyDir: { medium: Memory }
        - name: config
          hostPath: { path: /etc/quic-handoff, type: DirectoryOrCreate }
        - name: token
          secret: { secretName: quic-handoff-join, optional: true, defaultMode: 0400 }
        - name: state
          hostPath: { path: /var/lib/quic-handoff-daemonset, type: DirectoryOrCreate }
