#cloud-config
# Starts a node on a spot or autoscaled machine, whose image has the package and the service addresses.
# A shutdown drains the node, and the site forgets it. `drain.timeout` must be within the cloud's notice.
#
# Replace print-join-token with the command that reads your secret store. Any process of the machine can
# read this file, so keep the token out of it.
runcmd:
  - print-join-token | quic-handoff join --token-file - --label lifecycle=spot && systemctl enable --now quic-handoff-node
