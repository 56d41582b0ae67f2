# A member in a crash loop is demoted for partial adverts

A model tester killed members of an idle group of seven about once a second. One was demoted for `partial_adverts`, although it forwarded every symbol.

**Cause.** A status states the number of forwarded symbols as a wrapping 16-bit count, which each process starts at zero. A lower count thus read as
about 65,000 symbols that never arrived. Three watch intervals in a row with such a drop made a complaint.

**Fix.** A new link restarts the count of those intervals. A hostile relay gains nothing by that, since it could also claim no symbols.

**Test.** `reports_no_member_that_restarts_once_per_watch_interval`.
