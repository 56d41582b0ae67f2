//! Blocks of the model, each identified by its path from the epoch's base.

use std::fmt;

/// One hexadecimal digit per ancestor: `1 + 3 * view + variant`. Variants 0 and 1 are ordinary blocks.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Block(u16);

pub(super) const CLOSING_VARIANT: u8 = 2;

impl Block {
    pub const BASE: Self = Self(0);

    pub fn create_child(self, view: u8, variant: u8) -> Self {
        Self(self.0 << 4 | u16::from(1 + 3 * view + variant))
    }

    pub fn get_parent(self) -> Self {
        Self(self.0 >> 4)
    }

    pub fn get_height(self) -> u8 {
        (u16::BITS - self.0.leading_zeros()).div_ceil(4) as u8
    }

    /// Returns the view of the first proposal and the variant; `None` for the base.
    pub fn get_origin(self) -> Option<(u8, u8)> {
        ((self.0 & 15) as u8).checked_sub(1).map(|digit| (digit / 3, digit % 3))
    }

    pub fn is_closing(self) -> bool {
        self.get_origin().is_some_and(|(_, variant)| variant == CLOSING_VARIANT)
    }

    /// Returns whether `ancestor` is this block or one of its ancestors.
    pub fn extends_block(self, ancestor: Self) -> bool {
        let distance = self.get_height().checked_sub(ancestor.get_height());
        distance.is_some_and(|distance| u32::from(self.0) >> (4 * distance) == u32::from(ancestor.0))
    }

    /// Returns this block and its ancestors above the base.
    pub fn list_chain(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), |block| Some(block.get_parent())).take(self.get_height().into())
    }
}

impl fmt::Debug for Block {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.get_origin() {
            None => formatter.write_str("base"),
            Some((view, variant)) => {
                write!(
                    formatter,
                    "{:?}/{}{view}",
                    self.get_parent(),
                    ["a", "b", "closing"][usize::from(variant)]
                )
            }
        }
    }
}
