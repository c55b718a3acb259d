# H3: the checker did not require an acknowledged FIN

**Found by** a model reviewing the fixes.

**Symptom.** A history passed P1 although the application never saw the end of a stream whose bytes and FIN were all acknowledged.

**Cause.** The checker compared only lengths, and skipped STREAM frames without data.

**Fix.** The acknowledged prefix includes the FIN if every byte before it is acknowledged.

**Test.** `acknowledged_but_undelivered_fin_violates_p1`.
