# The testbed's report hid most of each chart on a phone

Found by a model tester. At 390 px a chart showed its first 38%, so an outage looked flat. "inf" and 445 unsaved messages stood directly above "met" and 0.

**Cause.** Charts had a minimum width and scrolled without a hint. The two tables cover different periods, and did not say so.

**Fix.** Each chart is drawn at three widths, of which the screen's selects one. The tables state their periods.

**Test.** `test_testbed_report_fits_a_phone_and_follows_a_dark_scheme`.

**Cost.** The charts take three times the bytes.
