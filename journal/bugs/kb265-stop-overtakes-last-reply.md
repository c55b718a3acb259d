# KB265: Firefox lost a backend's last reply if the page was still writing

**Found by** a model testing clients. The backend replied and closed, and Firefox's read failed after a prefix, in every round for replies of 20 kB or more.

**Cause.** The node sent STOP_SENDING as soon as a write to the backend failed, ahead of the rest of the reply. Firefox then fails the stream's readable side too.

**Fix.** In a WebTransport session the node handles the failure only after the client has acknowledged the reply, or has taken none of it for 5 s.

**Rejected.** Discarding the input meanwhile. After a handoff the channel would look complete, and the client's next bytes would connect to the backend again.

**Test.** `resets::browser_is_stopped_only_when_it_has_the_reply_or_reads_none_of_it`.

**Cost.** A page learns up to 0.2 s after the reply that its writes fail, or after 5 s if it writes without reading a large reply.
