# Snapshot size

The median snapshot of the reference drain was 1,031 to 1,051 bytes, against a target of 1,000.

## Profile

A temporary patch saved the 1,999 snapshots of `quic-handoff bench --parts drain --connections 2000 --background-connections 0`.
The smallest had 589 bytes, the median 1,006 and the 90th percentile 1,458. These are the means of the 200 around the median,
with tags and lengths:

| Part | Bytes |
|---|---|
| Stream data that the client has not acknowledged | 342 |
| Recovery, with 1.6 packets in flight | 129 |
| Keys: two secrets and two header protection keys | 123 |
| The client's four connection IDs and three reset tokens | 118 |
| Stream states, flow control and stream limits | 112 |
| Application name, state and timer | 58 |
| Session | 40 |
| Paths | 26 |
| Idle timer, the server's IDs, ACK frequency and the outer fields | 58 |

We expected to find state that is not needed. There is almost none. But about 30 small fields hold a default, or repeat
another field.

## Options

Each was applied by itself to the same saved snapshots.

| Option | Median | Gain | Decision |
|---|---|---|---|
| None | 1,006 | | |
| Omit what a released reader can do without: `send_budget`, `unrequested_bytes`, `ack_end`, and the age of the last packet if none is in flight | 995 | 11 | Dropped. It is too little, and two of the fields save ACK traffic |
| Store three IDs of the client instead of four | 972 | 34 | Dropped. A lack of spare IDs has lost connections before ([outages.md](outages.md)) |
| Store a field as its XOR with a constant default | 930 | 76 | Kept |
| Store a field as its XOR with a value from other fields | 976 | 30 | Kept |
| **Both predictions** | **900** | **106** | Format version 2 |
| Deflate, level 1 | 853 | 153 | Dropped. Both directions took 110 µs in Python's zlib. It gains only 55 bytes at the 10th percentile, which has no stream data. Compressing keys together with a client's data could also leak them through the length |

No option that a version 1 reader accepts gains the 51 bytes that the worst drain lacked, and the first two together gain 45.
So a second version was necessary. Peers already exchanged the versions that they read, and the source now picks one for each
target. XOR makes one function serve both directions, and loses nothing when a prediction is wrong: the field then costs about
what it did before.

The application name and the connection key (29 bytes) are also known from the link and the offer. They stay, because the
target checks both.

## Result

One reference drain of 15,000 connections had a median of 931 bytes. Rollouts to and from builds of `be9d91a` and `40bc26d` pass.
