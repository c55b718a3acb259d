# KB375: a storm of joins can lose clients on a host that takes half of the CPU time

**Open.** [The join storm](../join-storm.md#what-remains) has the runs, the suspected cause and the next thing to try.
