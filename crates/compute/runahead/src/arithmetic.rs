//! Integer operations and their flags.

use iced_x86::ConditionCode;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Function {
    And,
    AndNot,
    Or,
    Xor,
    ShiftLeft,
    ShiftRight,
    ShiftRightSigned,
    RotateLeft,
    RotateRight,
    Multiply,
    MultiplyHigh,
    MultiplyHighSigned,
    /// These two take the dividend to be one positive word, as sizes and hashes are.
    Divide,
    Remainder,
    KeepLowBits,
    /// Adds as many bytes of `right` as the step's constant says to the checksum in `left`.
    Crc32,
    /// One half of the state after an AES round with no key. `left` is that half before, and `right` the other.
    AesRound,
    EqualBytes,
    /// Shifts `left` up, to make room for the top bit of each byte of `right`.
    AppendSigns,
    /// Each byte of the step's constant picks one from `left` and `right`, laid end to end.
    Shuffle,
    /// The rest ignore `left`.
    TrailingZeros,
    LeadingZeros,
    HighestBit,
    CountOnes,
    ClearLowestBit,
    SwapBytes,
}

impl Function {
    /// The operands have been cut to `bytes`. The result has not.
    #[inline(always)]
    pub fn apply(self, left: u64, right: u64, bytes: u8, constant: u64) -> u64 {
        let bits = u32::from(bytes) * 8;
        let count = right as u32 & if bytes == 8 { 63 } else { 31 };
        let rotate_left = |by: u32| left << (by % bits) | left.unbounded_shr(bits - by % bits);
        match self {
            Self::And => left & right,
            Self::AndNot => !left & right,
            Self::Or => left | right,
            Self::Xor => left ^ right,
            Self::ShiftLeft => left << count,
            Self::ShiftRight => left >> count,
            Self::ShiftRightSigned => (signed(left, bytes) >> count) as u64,
            Self::RotateLeft => rotate_left(count),
            Self::RotateRight => rotate_left(64 - count),
            Self::Multiply => left.wrapping_mul(right),
            Self::MultiplyHigh => ((u128::from(left) * u128::from(right)) >> bits) as u64,
            Self::MultiplyHighSigned => {
                ((i128::from(signed(left, bytes)) * i128::from(signed(right, bytes))) >> bits) as u64
            }
            Self::Divide => left / right.max(1),
            Self::Remainder => left % right.max(1),
            Self::KeepLowBits => left & !u64::MAX.unbounded_shl(right as u32 & 255),
            Self::Crc32 | Self::AesRound | Self::EqualBytes | Self::AppendSigns | Self::Shuffle => {
                self.apply_to_bytes(left, right, constant)
            }
            Self::TrailingZeros => right.trailing_zeros().min(bits).into(),
            Self::LeadingZeros => right.leading_zeros().saturating_sub(64 - bits).into(),
            Self::HighestBit => right.max(1).ilog2().into(),
            Self::CountOnes => right.count_ones().into(),
            Self::ClearLowestBit => right & right.wrapping_sub(1),
            Self::SwapBytes => right.swap_bytes() >> (64 - bits),
        }
    }

    #[inline(never)]
    fn apply_to_bytes(self, left: u64, right: u64, constant: u64) -> u64 {
        let both = (u128::from(right) << 64 | u128::from(left)).to_le_bytes();
        let each = |byte: &dyn Fn(usize) -> u8| u64::from_le_bytes(std::array::from_fn(byte));
        match self {
            Self::Crc32 => {
                (!crc32c::crc32c_append(!(left as u32), &both[8..][..constant.min(8) as usize])).into()
            }
            Self::AesRound => {
                let mut state = both.into();
                aes::hazmat::cipher_round(&mut state, &[0; 16].into());
                each(&|place| state[place])
            }
            Self::EqualBytes => each(&|place| if both[place] == both[8 + place] { 0xFF } else { 0 }),
            Self::AppendSigns => {
                both[8..].iter().rfold(left, |signs, byte| signs << 1 | u64::from(byte >> 7))
            }
            _ => each(&|place| both[usize::from(constant.to_le_bytes()[place] % 16)]),
        }
    }
}

/// How many of a word's bits lie above its low `bytes`.
#[inline(always)]
fn spare_bits(bytes: u8) -> u32 {
    64u32.wrapping_sub(8 * u32::from(bytes)) & 63
}

#[inline(always)]
pub fn low_bytes(value: u64, bytes: u8) -> u64 {
    value & u64::MAX >> spare_bits(bytes)
}

/// The low `bytes` of `value`, as a signed number.
#[inline(always)]
pub fn signed(value: u64, bytes: u8) -> i64 {
    (value << spare_bits(bytes)) as i64 >> spare_bits(bytes)
}

/// Carry, zero, sign and overflow, from the lowest bit up.
#[derive(Clone, Copy, Debug)]
pub struct Flags(u8);

impl Flags {
    /// With a result shifted up to the top of a word, one piece of code serves every width.
    #[inline(always)]
    fn new(top_aligned: u64, carry: bool, overflow: bool) -> Self {
        let (zero, sign) = (top_aligned == 0, (top_aligned as i64) < 0);
        Self(u8::from(carry) | u8::from(zero) << 1 | u8::from(sign) << 2 | u8::from(overflow) << 3)
    }

    #[inline(always)]
    pub fn of_result(result: u64, bytes: u8) -> Self {
        Self::new(result << spare_bits(bytes), false, false)
    }

    #[inline(always)]
    pub fn of_sum(left: u64, right: u64, bytes: u8) -> Self {
        let (left, right) = (left << spare_bits(bytes), right << spare_bits(bytes));
        let (sum, carry) = left.overflowing_add(right);
        Self::new(sum, carry, (left as i64).overflowing_add(right as i64).1)
    }

    #[inline(always)]
    pub fn of_difference(left: u64, right: u64, bytes: u8) -> Self {
        let (left, right) = (left << spare_bits(bytes), right << spare_bits(bytes));
        let (difference, borrow) = left.overflowing_sub(right);
        Self::new(difference, borrow, (left as i64).overflowing_sub(right as i64).1)
    }
}

/// A truth table, with a bit for each value of [`Flags`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Condition(u16);

impl Condition {
    pub const CARRY: Self = Self(0xAAAA);

    pub fn of(code: ConditionCode) -> Self {
        let (carry, zero, sign, overflow) = (Self::CARRY.0, 0xCCCC, 0xF0F0, 0xFF00);
        let less = sign ^ overflow;
        Self(match code {
            ConditionCode::o => overflow,
            ConditionCode::no => !overflow,
            ConditionCode::b => carry,
            ConditionCode::ae => !carry,
            ConditionCode::e => zero,
            ConditionCode::ne => !zero,
            ConditionCode::be => carry | zero,
            ConditionCode::a => !(carry | zero),
            ConditionCode::s => sign,
            ConditionCode::ns => !sign,
            ConditionCode::l => less,
            ConditionCode::ge => !less,
            ConditionCode::le => less | zero,
            ConditionCode::g => !(less | zero),
            // Compilers test parity only to ask whether a number is NaN.
            ConditionCode::p => 0,
            ConditionCode::np | ConditionCode::None => !0,
        })
    }

    pub fn inverse(self) -> Self {
        Self(!self.0)
    }

    #[inline(always)]
    pub fn holds(self, flags: Flags) -> bool {
        self.0 >> (flags.0 & 15) & 1 != 0
    }
}
