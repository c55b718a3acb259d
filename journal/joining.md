# Joining and removal

**Problem.** A new node needed an ID that somebody chose, a certificate from the CA key, two keyrings and five edits. An autoscaler therefore needed the CA key
in its boot script. No certificate could be revoked.

## Who signs the certificate

The new machine generates its key, so somebody must sign at the time of the join. These options were judged on paper. Only the last was built.

| Option | Why not |
|---|---|
| Every node has the CA key, or an intermediate's | A node that has joined must be able to admit the next, so every disk could issue certificates for good |
| A signing service beside the CA key | One more process, without which no spot machine starts |
| The token is a short-lived intermediate CA | The node's chain would expire with the token |
| The token has a long-lived intermediate, and nodes accept only the certificates that the registry lists | Connectors and 0.1.1 have no registry, and a node with an empty disk and no quorum would refuse its peers |
| **The token has a long-lived intermediate whose key is encrypted, and the registry has the wrapping key until the token ends** | |

The node that answers unwraps the key in memory, signs, and erases it. Name constraints keep that intermediate from issuing an administrator's, a
connector's or a token's certificate. Site CAs of 0.1.1 have a path length of 0. That works, because webpki, like RFC 5280, ignores the constraints in a trust anchor's
certificate. `openssl verify` does not, so new CAs have 1.

## What authenticates the token

The first design kept a hash of the token's secret in the registry. But a router votes, and can forge any record with the site key, so it could have written
itself a token and fetched the service's TLS key. The token is therefore a client certificate of the site CA, which has its role and its expiry. The
listener still completes no handshake with a stranger, and the token's key never crosses the network. The registry only counts uses.
It costs length: a node's token has about 2,000 characters.

A retry is recognized by a hash of the token, the public key and a nonce. Without the nonce, a used-up token and a joined node's certificate, which that node
shows to anybody, would have fetched the keyrings again.

## IDs and revocation

IDs are allocated in a cycle from 1001 to 32767, past those of known processes. The registry keeps no record for each joined node, because spot machines
vanish without a word, and a snapshot must fit in 64 kB. Removed IDs are a bitmap of at most 4 kB, and are never allocated again. A node that stays
off during 31,000 joins can find its ID taken, and then exits as any duplicate does.

The test in which the leader fails during 200 simultaneous joins lost one use of a token: the records of an admission were split between two log entries.
Each change now has its own entry.

A list of revoked IDs fails open: if every member loses its registry file, removed certificates work again. A list of valid ones would lock out the site instead.

## Finding a client

`connection inspect` and `list` walked a worker's whole table in one turn. An index by address would cost memory and a write for each connection and migration, for a
rare command. A search now takes pages of 1,024 slots, between which the worker reads its packets, and `inspect` looks its key up.

With 100,000 idle connections on one worker of a debug build, and no stolen time, two whole searches took 70 and 87 ms of that worker's CPU time in two runs. About 45 ms of each
was its idle work, so a page takes 0.1 to 0.2 ms. While the worker was saturated, the same command took 0.8 to 1.1 s. A million connections were not run.
