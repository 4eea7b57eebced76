"""The emulated air: radios, clocks, interference and loss, and the processes that play them."""
