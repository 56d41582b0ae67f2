"""Hash domains and Merkle multiproofs. A receipt's path is the multiproof of one leaf."""

from hashlib import sha256

from .errors import VerificationError

DIGEST_BYTES = 32


def build_domain(name: str) -> bytes:
    domain = f"stockade/{name}".encode()
    return bytes([len(domain)]) + domain


BLOCK_DOMAIN = build_domain("block")
COMMIT_DOMAIN = build_domain("commit")
EPOCH_DOMAIN = build_domain("epoch")
MESSAGE_DOMAIN = build_domain("message")
NODE_DOMAIN = build_domain("node")
SIGNING_ID_DOMAIN = build_domain("signing-id")
SUMMARY_DOMAIN = build_domain("summary")

# The known nodes by index, for each level below the root.
TreeLevels = list[dict[int, bytes]]


def verify_multiproof(leaves: dict[int, bytes], leaf_count: int, siblings: bytes, root: bytes) -> TreeLevels:
    """Verify that `leaves`, by leaf index, belong to the tree of `leaf_count` leaves with `root`."""
    indexes = sorted(leaves)
    if not indexes or indexes[0] < 0 or indexes[-1] >= leaf_count:
        raise VerificationError(f"leaf indexes {indexes[:1]} to {indexes[-1:]} are not in a block of {leaf_count}")
    levels: TreeLevels = []
    nodes, width, offset = {index: leaves[index] for index in indexes}, leaf_count, 0
    while width > 1:
        parents: dict[int, bytes] = {}
        for index in list(nodes):
            parent_index, sibling_index = index >> 1, index ^ 1
            if parent_index in parents:
                continue
            if sibling_index == width:
                parents[parent_index] = nodes[index]
                continue
            if sibling_index not in nodes:
                nodes[sibling_index] = siblings[offset : offset + DIGEST_BYTES]
                offset += DIGEST_BYTES
            parents[parent_index] = sha256(NODE_DOMAIN + nodes[index & ~1] + nodes[index | 1]).digest()
        levels.append(nodes)
        nodes, width = parents, (width + 1) // 2
    if offset != len(siblings):
        raise VerificationError(f"Merkle proof has {len(siblings)} bytes of siblings, expected {offset}")
    if nodes[0] != root:
        raise VerificationError("Merkle proof does not lead to the certified root")
    return levels


def extract_path(levels: TreeLevels, leaf_index: int) -> list[bytes]:
    siblings = (nodes.get((leaf_index >> level) ^ 1) for level, nodes in enumerate(levels))
    return [sibling for sibling in siblings if sibling is not None]
