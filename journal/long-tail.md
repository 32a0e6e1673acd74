# The long tail on separate machines

## Questions that one host cannot answer

1. How long, how frequent and how persistent are the stalls of about 500 virtual machines, and do they depend on the machine's own load? The tail is a maximum over all machines, so it needs the full size.
2. Where does the time of `solver.toml`, Euler and `campaign.toml` go before and after the changes, and what does each change gain against 3b5c6a5 on the same machines?
