//! Encodes BPF instructions ([RFC 9669](https://www.rfc-editor.org/rfc/rfc9669)), with labels.

use std::os::fd::{AsFd, AsRawFd};

/// R0 holds a result, R1 to R5 are arguments, R6 to R9 survive calls, and R10 is the stack's end.
#[derive(Clone, Copy)]
pub(crate) enum Register {
    R0,
    R1,
    R2,
    R3,
    R4,
    R5,
    R6,
    R7,
    R8,
    R9,
    R10,
}

#[derive(Clone, Copy)]
pub(crate) enum Operand {
    Register(Register),
    Constant(i32),
}

impl From<Register> for Operand {
    fn from(register: Register) -> Self {
        Self::Register(register)
    }
}

impl From<i32> for Operand {
    fn from(constant: i32) -> Self {
        Self::Constant(constant)
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Size {
    U32 = 0x00,
    U16 = 0x08,
    U8 = 0x10,
    U64 = 0x18,
}

/// 64-bit arithmetic.
#[derive(Clone, Copy)]
pub(crate) enum Operation {
    Add = 0x00,
    Multiply = 0x20,
    Or = 0x40,
    And = 0x50,
    ShiftLeft = 0x60,
    ShiftRight = 0x70,
    Modulo = 0x90,
    Xor = 0xa0,
    Move = 0xb0,
}

/// Unsigned comparisons of 64 bits.
#[derive(Clone, Copy)]
pub(crate) enum Condition {
    Equal = 0x10,
    Greater = 0x20,
    HasAnyBit = 0x40,
    NotEqual = 0x50,
    Less = 0xa0,
}

/// The kernel's functions, by their numbers in `linux/bpf.h`.
#[derive(Clone, Copy)]
pub(crate) enum Helper {
    MapLookupElem = 1,
    KtimeGetNs = 5,
    SkbStoreBytes = 9,
    L3CsumReplace = 10,
    CloneRedirect = 13,
    Redirect = 23,
    SkbLoadBytes = 26,
    GetHashRecalc = 34,
    GetSocketCookie = 46,
    RingbufReserve = 131,
    RingbufSubmit = 132,
    RingbufDiscard = 133,
}

#[derive(Clone, Copy)]
pub(crate) struct Label(usize);

/// A register and an offset from it.
pub(crate) type Address = (Register, i16);

const CLASS_LOAD: u8 = 0x61;
const CLASS_STORE_CONSTANT: u8 = 0x62;
const CLASS_STORE: u8 = 0x63;
const CLASS_JUMP: u8 = 0x05;
const CLASS_ARITHMETIC: u8 = 0x07;
const SOURCE_REGISTER: u8 = 0x08;
const OPCODE_LOAD_WIDE: u8 = 0x18;
const OPCODE_TO_BIG_ENDIAN: u8 = 0xdc;
const OPCODE_CALL: u8 = 0x85;
const OPCODE_EXIT: u8 = 0x95;
const PSEUDO_MAP: u8 = 1;
const PSEUDO_MAP_VALUE: u8 = 2;

#[derive(Default)]
pub(crate) struct Assembler {
    instructions: Vec<[u8; 8]>,
    /// The instruction index of each label, once it is placed.
    labels: Vec<Option<usize>>,
    jumps: Vec<(usize, Label)>,
}

impl Assembler {
    pub(crate) fn create_label(&mut self) -> Label {
        self.labels.push(None);
        Label(self.labels.len() - 1)
    }

    pub(crate) fn place_label(&mut self, label: Label) {
        self.labels[label.0] = Some(self.instructions.len());
    }

    pub(crate) fn apply(
        &mut self,
        operation: Operation,
        target: Register,
        operand: impl Into<Operand>,
    ) {
        self.emit_with_operand(CLASS_ARITHMETIC | operation as u8, target, operand.into());
    }

    pub(crate) fn set(&mut self, target: Register, operand: impl Into<Operand>) {
        self.apply(Operation::Move, target, operand);
    }

    pub(crate) fn set_wide(&mut self, target: Register, value: u64) {
        self.emit_wide(target, 0, value);
    }

    pub(crate) fn set_address(&mut self, target: Register, (base, offset): Address) {
        self.set(target, base);
        self.apply(Operation::Add, target, i32::from(offset));
    }

    pub(crate) fn set_map(&mut self, target: Register, map: &impl AsFd) {
        self.emit_wide(target, PSEUDO_MAP, map.as_fd().as_raw_fd() as u64);
    }

    /// Points `target` at the value of an array of length 1.
    pub(crate) fn set_map_value(&mut self, target: Register, map: &impl AsFd) {
        self.emit_wide(target, PSEUDO_MAP_VALUE, map.as_fd().as_raw_fd() as u64);
    }

    pub(crate) fn load(&mut self, size: Size, target: Register, (base, offset): Address) {
        self.emit(CLASS_LOAD | size as u8, target, base as u8, offset, 0);
    }

    /// Loads 16 bits in network byte order.
    pub(crate) fn load_big_endian(&mut self, target: Register, address: Address) {
        self.load(Size::U16, target, address);
        self.emit(OPCODE_TO_BIG_ENDIAN, target, 0, 0, 16);
    }

    pub(crate) fn store(&mut self, size: Size, (base, offset): Address, value: impl Into<Operand>) {
        let (class, source, constant) = match value.into() {
            Operand::Register(source) => (CLASS_STORE, source as u8, 0),
            Operand::Constant(constant) => (CLASS_STORE_CONSTANT, 0, constant),
        };
        self.emit(class | size as u8, base, source, offset, constant);
    }

    pub(crate) fn jump(&mut self, label: Label) {
        self.jumps.push((self.instructions.len(), label));
        self.emit(CLASS_JUMP, Register::R0, 0, 0, 0);
    }

    pub(crate) fn jump_if(
        &mut self,
        left: Register,
        condition: Condition,
        right: impl Into<Operand>,
        label: Label,
    ) {
        self.jumps.push((self.instructions.len(), label));
        self.emit_with_operand(CLASS_JUMP | condition as u8, left, right.into());
    }

    pub(crate) fn call(&mut self, helper: Helper) {
        self.emit(OPCODE_CALL, Register::R0, 0, 0, helper as i32);
    }

    /// Returns R0.
    pub(crate) fn exit(&mut self) {
        self.emit(OPCODE_EXIT, Register::R0, 0, 0, 0);
    }

    /// # Panics
    /// If a jump's label was never placed.
    pub(crate) fn finish(mut self) -> Vec<[u8; 8]> {
        for (index, label) in self.jumps {
            let target = self.labels[label.0].expect("every label is placed");
            let offset = (target as isize - index as isize - 1) as i16;
            self.instructions[index][2..4].copy_from_slice(&offset.to_ne_bytes());
        }
        self.instructions
    }

    fn emit_with_operand(&mut self, opcode: u8, target: Register, operand: Operand) {
        match operand {
            Operand::Register(source) => {
                self.emit(opcode | SOURCE_REGISTER, target, source as u8, 0, 0)
            }
            Operand::Constant(constant) => self.emit(opcode, target, 0, 0, constant),
        }
    }

    fn emit_wide(&mut self, target: Register, kind: u8, value: u64) {
        self.emit(OPCODE_LOAD_WIDE, target, kind, 0, value as i32);
        self.emit(0, Register::R0, 0, 0, (value >> 32) as i32);
    }

    fn emit(&mut self, opcode: u8, target: Register, source: u8, offset: i16, constant: i32) {
        let registers = if cfg!(target_endian = "little") {
            source << 4 | target as u8
        } else {
            (target as u8) << 4 | source
        };
        let mut bytes = [opcode, registers, 0, 0, 0, 0, 0, 0];
        bytes[2..4].copy_from_slice(&offset.to_ne_bytes());
        bytes[4..].copy_from_slice(&constant.to_ne_bytes());
        self.instructions.push(bytes);
    }
}
