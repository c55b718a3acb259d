# KB413: `status --site` omitted a dead node, or its ID

It compared the live members with the addresses in the file. Nodes now report the processes that they no longer hear.

Test: `site_status_lists_a_node_that_has_fallen_silent_until_it_returns`.
