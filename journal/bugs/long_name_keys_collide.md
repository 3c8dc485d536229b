# Two series of a product can have the same key

Status: open

- **Found by** a review of [the design of mass quotes](../mass-quotes.md).
- **Symptom.** `XYZ 270922C03800500` and `XYZ 270319P01229500` have one key. If the first is listed, the second cannot be, and an order for the second enters the book of the first. A product of 10,000 series has such a pair with a probability of 1 in 22,000.
- **Cause.** A request carries only the eight-byte key. The product's hash takes 22 of its bits, which leaves 40 for the name.
- **Fix.** Open. [Other keys](../instrument-names.md) were compared. Any hash has collisions, so a fix needs assigned keys or the name in the request, and either changes the protocol.
- **Test.** The known-issue script `long_name_keys_collide.py`.
