# The account store at 12.5 million accounts
