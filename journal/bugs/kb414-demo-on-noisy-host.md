# KB414: `demo` failed on a shared host

It counted cores, and pinned its threads to them. It now measures for 1 s how much of their time it gets. Below 97% it pins nothing, and scales
its connections by the cube of that share. The exponent is a guess that passed, and no other was tried.

On 16 cores with other load, and a neighbour that took 20% of each, 0.1.1 failed three runs with stalls of 302 to 370 ms. This passed three with
142 to 201 ms, at an eighth to a quarter of the load, while the host stole 1.1 to 2.4 cores against 0.2 to 0.9.
