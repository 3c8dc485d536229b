# `lotus up` suggested an order outside the price band

- **Found by:** the independent test of the public area.
- **Symptom:** The suggested purchase was rejected if the instrument had a low reference price.
- **Cause:** The price was always 10,000 ticks.
- **Fix:** It is the reference price, if there is one.
- **Test:** `suggests_an_order_at_the_reference_price`.
