# A payload's author could choose a symbol

**Found** by a model tester, by reading. The attack was not carried out.

The symbol hashes have 64 bits, on the assumption that a relay needs a second preimage of a fresh hash. But the code is systematic, and a leaf's hash had no salt.
A hostile member could submit a periodic payload, of which every aligned part collides with another string. Each collision takes about 2^32 hashes, once for all groups.
A colluder whose slice lies in that payload could then forward the other string with a valid path. Its receivers would decode a wrong body and need a repair, in every
block and under an honest leader. With the earlier 80 bits, a collision took 2^40 hashes.

| Option | Result |
|---|---|
| Hashes of 128 bits | 72 more bytes per symbol, so its data shrinks from 1,216 to 1,088 B |
| A salt in each symbol | The longest symbols fill their packets exactly |
| The body's length and the index as the salt | Both are predictable in a quiet group |
| **A mask that derives from the body's first 512 B** | No bytes, and one XOR pass per coding and decoding |

That prefix has the leader's signature, which nobody else can predict. A recoded body has none, so a hostile leader may know its mask in advance. It can force repairs anyway.

Test: `equal_payloads_share_no_symbol_after_different_proposals`.
