# `drain` refused another spelling of a node's IPv6 address

**Found by** a model tester of the clients, as a lead. Reproduced: "the cluster has no node with the name or address".

**Cause.** The addresses were compared as text.

**Fix.** Both are normalized first. Host names are not resolved, so a name can't select an unintended node.

**Test.** `test_drain_accepts_another_spelling_of_an_ipv6_address` fails without the fix.
