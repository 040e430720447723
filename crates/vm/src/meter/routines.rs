//! Functions that the meter adds, to stand in for the instructions that take more than a few others.

use wasm_encoder::BlockType::Empty;
use wasm_encoder::ValType::I32;
use wasm_encoder::{FuncType, Function, Instruction, InstructionSink};

use super::{BASE_PAGES, Fault, Idioms, at};
use crate::memory::BASE;
use crate::module::Module;

#[derive(Clone, Copy)]
pub(super) enum Routine {
    Copy,
    Fill,
    Grow,
}

impl Routine {
    pub const ALL: [Self; 3] = [Self::Copy, Self::Fill, Self::Grow];

    /// They come after the module's own, whose indexes therefore stay as they were.
    pub fn index(self, module: &Module) -> u32 {
        (module.imports.len() + module.functions.len()) as u32 + self as u32
    }

    pub fn signature(self) -> FuncType {
        match self {
            Self::Copy | Self::Fill => FuncType::new([I32; 3], []),
            Self::Grow => FuncType::new([I32], [I32]),
        }
    }

    pub fn body(self, module: &Module) -> Function {
        let mut function = Function::new([]);
        let code = &mut function.instructions();
        match self {
            Self::Copy => {
                moved_up(moved_up(code, TARGET), SOURCE).local_get(LENGTH).memory_copy(0, 0);
                mark_target(code);
            }
            Self::Fill => {
                moved_up(code, TARGET).local_get(SOURCE).local_get(LENGTH).memory_fill(0);
                mark_target(code);
            }
            Self::Grow => grow(code, module),
        }
        function.instruction(&Instruction::End);
        function
    }
}

/// The parameters of a copy or a fill.
const TARGET: u32 = 0;
const SOURCE: u32 = 1;
const LENGTH: u32 = 2;

/// Pushes where the program's `address` really is.
fn moved_up<'a, 'b>(
    code: &'a mut InstructionSink<'b>,
    address: u32,
) -> &'a mut InstructionSink<'b> {
    // One that would wrap round below `BASE` is out of bounds, and traps as such.
    code.local_get(address).i32_const(0).i32_lt_s().if_(Empty);
    code.local_get(address).i32_load(at(0)).drop().end();
    code.local_get(address).i32_const(BASE as i32).i32_add()
}

fn mark_target(code: &mut InstructionSink) {
    let (card, last_card) = (TARGET, LENGTH);
    code.local_get(LENGTH).i32_eqz().br_if(0);
    code.local_get(TARGET).local_get(LENGTH).i32_add().i32_const(1).i32_sub();
    code.card().local_set(last_card).local_get(TARGET).card().local_set(card);
    code.loop_(Empty).local_get(card).mark();
    code.local_get(card).i32_const(1).i32_add().local_tee(card);
    code.local_get(last_card).i32_le_u().br_if(0).end();
}

/// The engine's own -1 is never passed on: whether it has memory to give must decide nothing.
fn grow(code: &mut InstructionSink, module: &Module) {
    const PAGES_IN_4_GIB: u32 = 1 << 16;
    let (pages, pages_max) = (0, module.pages_max);
    // This alone can be repeated without end, and asking the engine is far dearer than its price.
    code.local_get(pages).i32_eqz().if_(Empty);
    code.memory_size(0).i32_const(BASE_PAGES as i32).i32_sub().return_().end();
    if module.prices().grow_may_fail {
        code.local_get(pages).i32_const((BASE_PAGES + PAGES_IN_4_GIB) as i32);
        code.memory_size(0).i32_sub().i32_gt_u().if_(Empty).i32_const(-1).return_().end();
    }
    code.local_get(pages).i32_const((BASE_PAGES + pages_max) as i32).memory_size(0).i32_sub();
    code.i32_gt_u().if_(Empty).fault(Fault::OutOfMemory).end();
    code.local_get(pages).memory_grow(0).local_tee(pages);
    code.i32_const(0).i32_lt_s().if_(Empty).fault(Fault::MemoryDenied).end();
    code.local_get(pages).i32_const(BASE_PAGES as i32).i32_sub();
}
