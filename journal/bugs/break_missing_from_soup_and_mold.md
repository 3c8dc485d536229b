# SoupBinTCP and MoldUDP64 hid a broken trade in the native encoding

**Found by.** The independent test of the admitted area.

**Symptom.** Their readers got `FeedUnchanged` where the feed port had `FeedTradeBroken`.

**Cause.** Neither transport negotiates a version, so every frame was converted to version 1.

**Fix.** Version 2 has the session letter `F` and the lines `native_v2_line_a` and `native_v2_line_b`, which the library and
`lotus feed` use. The `N` sessions and their lines keep version 1, because deployed receivers do not know the new message;
separate lines let members move one at a time. A SoupBinTCP reader of `N` gets a debug packet that names the trade. MoldUDP64 has
no such packet, so the library warns when it joins a version 1 line. The script that showed the bug passes once it names the new
session and line.

**Test.** `reports_a_broken_trade_in_the_native_sessions_of_both_versions` in `crates/lotus/tests/members/soup.rs`.
