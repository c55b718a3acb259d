# KB357: iperf3's own socket dropped datagrams after a stall

**Found by** a model repeating CI's tests while random threads were stopped for 20 to 200 ms.

**Symptom.** `iperf3_keeps_its_udp_socket_across_ten_drains` reported 7 to 104 lost datagrams in 8 of 10 runs.

**Cause.** The test was wrong. In each of the eight, the count equalled the drops of the iperf3 server's socket in `/proc/net/udp`. Its default buffer
overflows when the datagrams of a stall arrive at once.

**Fix.** The test passes the largest `--window` that the kernel allows, up to 4 MiB. The rate and the assertions are unchanged. None of 25 runs fails.

**Cost.** None.
