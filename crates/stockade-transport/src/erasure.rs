//! A systematic Cauchy Reed-Solomon code over GF(256) for few parity shards.
//!
//! Invariant: any `k` of the `k + m` shards restore the `k` data shards. The first parity shard is their XOR.
//! Cost: `m` passes over the data to encode, and one pass per missing shard to decode.
//! Rationale and alternatives: `journal/transport-parity.md`.

pub(crate) const MAX_PARITY_SHARDS: usize = 12;
pub(crate) const MAX_DATA_SHARDS: usize = 64;

/// Multiplies modulo x^8 + x^4 + x^3 + x^2 + 1, without branches or tables so that loops vectorize.
#[inline(always)]
const fn multiply_elements(mut left: u8, right: u8) -> u8 {
    let mut product = 0;
    let mut bit = 0;
    while bit < 8 {
        product ^= left & 0u8.wrapping_sub((right >> bit) & 1);
        left = (left << 1) ^ (0x1d & 0u8.wrapping_sub(left >> 7));
        bit += 1;
    }
    product
}

const INVERSES: [u8; 256] = {
    let mut inverses = [0; 256];
    // 2 generates the multiplicative group, and 0x8e is its inverse.
    let (mut power, mut inverse, mut exponent) = (1, 1, 0);
    while exponent < 255 {
        inverses[power as usize] = inverse;
        power = multiply_elements(power, 2);
        inverse = multiply_elements(inverse, 0x8e);
        exponent += 1;
    }
    inverses
};

/// An entry of a Cauchy matrix whose columns are scaled so that row 0 is all ones.
fn get_coefficient(parity_index: usize, data_index: usize) -> u8 {
    let column = MAX_PARITY_SHARDS + data_index;
    multiply_elements(column as u8, INVERSES[column ^ parity_index])
}

fn add_multiple(target: &mut [u8], factor: u8, source: &[u8]) {
    let pairs = target.iter_mut().zip(source);
    match factor {
        1 => pairs.for_each(|(sum, byte)| *sum ^= byte),
        _ => pairs.for_each(|(sum, byte)| *sum ^= multiply_elements(factor, *byte)),
    }
}

/// Returns the fewest parity shards with which 1% packet loss loses under one frame in 100,000. With `f`
/// members silent, every other member needs each proposal.
pub(crate) fn get_parity_count(data_count: usize) -> usize {
    match data_count {
        ..=3 => 2,
        4..=11 => 3,
        12..=25 => 4,
        26..=44 => 5,
        _ => 6,
    }
}

/// Returns the parity shards on a link that loses more. Twice as many keep the loss of frames below 0.1% at 6%.
pub(crate) fn get_max_parity_count(data_count: usize) -> usize {
    get_parity_count(data_count) * data_count.min(2)
}

/// Adds parity shard `parity_index` of `data` to `parity`. A short last shard counts as padded with zeros.
pub(crate) fn add_parity(parity: &mut [u8], parity_index: usize, data: &[u8]) {
    for (data_index, shard) in data.chunks(parity.len()).enumerate() {
        add_multiple(parity, get_coefficient(parity_index, data_index), shard);
    }
}

/// Restores the zeroed shards of `data` at `missing_indexes` from as many distinct `(index, shard)` parities.
pub(crate) fn restore_shards(data: &mut [u8], missing_indexes: &[usize], parities: Vec<(usize, Vec<u8>)>) {
    // Each row is one equation: the coefficients of the missing shards, then their weighted sum.
    let mut rows: Vec<Vec<u8>> = parities
        .into_iter()
        .map(|(parity_index, mut sum)| {
            add_parity(&mut sum, parity_index, data);
            missing_indexes.iter().map(|index| get_coefficient(parity_index, *index)).chain(sum).collect()
        })
        .collect();
    // Gauss-Jordan elimination. Every minor of a Cauchy matrix is regular, so no pivot is zero.
    for pivot in 0..rows.len() {
        let mut pivot_row = vec![0; rows[pivot].len()];
        add_multiple(&mut pivot_row, INVERSES[usize::from(rows[pivot][pivot])], &rows[pivot]);
        for row in &mut rows {
            let factor = row[pivot];
            add_multiple(row, factor, &pivot_row);
        }
        rows[pivot] = pivot_row;
    }
    for (index, row) in missing_indexes.iter().zip(&rows) {
        let shard = &row[missing_indexes.len()..];
        data[index * shard.len()..][..shard.len()].copy_from_slice(shard);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parity_count_keeps_frame_loss_below_one_in_a_hundred_thousand() {
        for data_count in 1..=MAX_DATA_SHARDS {
            let shard_count = data_count + get_parity_count(data_count);
            let mut probability = 0.99f64.powi(shard_count as i32);
            let mut delivery_probability = probability;
            for loss_count in 1..=get_parity_count(data_count) {
                probability *= (shard_count + 1 - loss_count) as f64 / loss_count as f64 / 99.0;
                delivery_probability += probability;
            }
            assert!(delivery_probability > 0.99999, "data_count={data_count}: {delivery_probability}");
        }
    }
}
