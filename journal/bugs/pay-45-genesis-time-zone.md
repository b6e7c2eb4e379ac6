# The genesis depended on the time zone

- **Found by:** an independent test of the environment at 48128eb.
- **Symptom:** `time = 2027-03-01T00:00:00` gave another network ID in each zone. `Fee = 9999` silently replaced `fee = 10`.
- **Cause:** the TOML library reads a time without an offset as local time, and matches keys without regard to case.
- **Fix:** every configuration file refuses such a time, and two keys that differ only in case. A single key in another case has one reading, so it still works.
- **Cost:** to repeat an old genesis, add the offset of the zone in which it was made.
- **Test:** `TestAmbiguousInventoryIsRefused`.
