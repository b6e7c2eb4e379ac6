# Catching up and restarting at 12.5 million accounts
