# A TIFF's settings were counted as channels

**Found by** a model as tester. Stacks that 0.6.0 read were refused for `Channels: 488 nm`, `Average Frames = 4`, or a JSON list of one
channel with two fields. A list of two channels that each held a list was not refused.

**Cause.** The new search of unknown descriptions counted every comma up to the first closing bracket, and any number after a key.

**Fix.** Lists are counted at their top level. A count of channels cannot exceed the pages, and keys that follow words for averaging,
skipping or pixels are passed over.

**Test.** `HeededFields.SettingsAndOneChannelsDetailsCountNoChannels`. Such files were seen to be refused by the command without the fix.

**Cost.** It is still a guess at free text. Other sound descriptions can need `--depth files`, and prose such as "2 channels" is not
noticed.
