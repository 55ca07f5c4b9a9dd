# 2940. The order of a burst, and updates that move no row

Hawserline's nightly job changes 14,000 wide rows, and Bulkhaven's 14,400. Their deliveries are 1.2% and 4.6% of all, so they are the slowest 1%.
[2780](2780-chores-wait-for-a-burst.md) found all three cores busy throughout, and concluded that the order of the work could gain little. That was half right: the order decides who is late.
