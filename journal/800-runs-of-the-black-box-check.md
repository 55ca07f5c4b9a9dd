# 800. Runs of the black-box check

[The check](../lab/blackbox/README.md) judges [the promises](../lab/blackbox/PROMISES.md) from outside. This page has every pass, failed ones too.
